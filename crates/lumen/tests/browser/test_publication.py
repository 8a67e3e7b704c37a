"""Publication under a reload, a lost connection, a restart and too few machines.

A suspended peer of the quorum keeps a publication running for as long as a test needs.
"""

import pytest
from playwright.sync_api import expect

from import_page import (
    choose_file,
    get_publish_button,
    prepare_publication,
    preview_file,
    write_file,
)
from peers import get_status, open_page, run_cluster_command, run_lumen, suspend_peer
from proxy import start_proxy


@pytest.fixture
def rows_path(tmp_path):
    rows = "".join(f"Ardea,{index},2020-05-01\n" for index in range(3))
    return write_file(tmp_path / "list.csv", "species,count,date\n" + rows)


def count_own_records(data_directory):
    return get_status(data_directory)["store"]["own_record_count"]


def test_preview_and_publication_survive_a_reload(page, quorum, rows_path):
    open_page(page, quorum[0])
    page.get_by_label("Timestamp column").fill("date")
    result = prepare_publication(page, rows_path)
    page.reload()
    expect(result).to_contain_text("2020-05-01T00:00:00Z")
    expect(page.get_by_label("Timestamp column")).to_have_value("date")
    with suspend_peer(quorum[3]):
        get_publish_button(page).click()
        expect(page.locator("#import-progress")).to_contain_text("Saving")
        page.reload()
        expect(page.locator("#import-progress")).to_contain_text("Saving")
        expect(page.get_by_role("button", name="Preview")).to_be_disabled()
        expect(page.locator("#import-log")).to_contain_text("Running")
    expect(result).to_have_text("3 records saved.")
    page.reload()
    expect(result).to_have_text("3 records saved.")
    assert count_own_records(quorum[0]) == 3


def test_publication_survives_a_lost_connection(page, quorum, rows_path):
    with start_proxy(quorum[0]) as proxy:
        code = run_lumen(quorum[0], "open", "--print").partition("#")[2]
        page.goto(f"http://127.0.0.1:{proxy.server_address[1]}/#{code}")
        result = prepare_publication(page, rows_path)

        proxy.is_connected = False
        get_publish_button(page).click()
        expect(result).to_contain_text("The connection is lost")
        expect(page.get_by_role("alert")).to_contain_text("The figures below are old")
        proxy.is_connected = True
        expect(result).to_contain_text("nothing was published. Press Publish again")
        expect(page.get_by_role("alert")).to_be_hidden()
        assert count_own_records(quorum[0]) == 0

        with suspend_peer(quorum[3]):
            proxy.last_request_marker = b'"dry_run":false'
            get_publish_button(page).click()
            expect(result).to_contain_text("The connection is lost")
            proxy.is_connected = True
            expect(page.locator("#import-progress")).to_contain_text("Saving")
            proxy.is_connected = False
            expect(result).to_contain_text("The connection is lost")
        proxy.is_connected = True
        expect(result).to_have_text("3 records saved.")
        assert count_own_records(quorum[0]) == 3


def test_interrupted_import_is_a_problem_until_it_is_continued(page, quorum, tmp_path):
    # More than the batches that an import has in flight, so that rows remain.
    rows = "".join(f"{index},2020-05-01,{'x' * 60_000}\n" for index in range(250))
    path = write_file(tmp_path / "list.csv", "count,date,note\n" + rows)
    open_page(page, quorum[0])
    page.get_by_label("Timestamp column").fill("date")
    result = prepare_publication(page, path)
    with suspend_peer(quorum[3]):
        get_publish_button(page).click()
        expect(page.locator("#record-detail")).not_to_have_text("0 written here")
        run_cluster_command(quorum[0], "stop", "--kill")
        expect(result).to_contain_text("run lumen open")
    run_cluster_command(quorum[0], "start")
    published_count = count_own_records(quorum[0])
    assert 0 < published_count < 250
    assert '"list.csv"' in run_lumen(quorum[0], "status")

    page.goto("about:blank")
    open_page(page, quorum[0])
    problems = page.locator("#problems")
    expect(problems).to_contain_text("“list.csv”")
    expect(problems).to_contain_text("of 250 rows are published")
    expect(page.locator("#pending-detail")).to_have_text("but an import is unfinished")
    expect(page.locator("#state")).to_contain_class("warning")
    problems.get_by_role("button", name="Continue").click()
    choose_file(page, path)
    expect(page.get_by_label("Timestamp column")).to_have_value("date")
    expect(preview_file(page)).to_contain_text(f"{published_count} already published")
    get_publish_button(page).click()
    expect(result).to_contain_text(f"{250 - published_count} records saved.")
    expect(problems).not_to_contain_text("list.csv")
    assert count_own_records(quorum[0]) == 250
    assert "list.csv" not in run_lumen(quorum[0], "status")


def test_pending_turns_to_saved(page, quorum, rows_path):
    open_page(page, quorum[0])
    coverage = page.locator("#coverage-detail")
    expect(coverage).to_contain_text("at least 4 machines")
    expect(page.locator("#state")).to_contain_class("complete")
    run_cluster_command(quorum[3], "stop")
    expect(page.locator("#state")).to_contain_class("warning")
    expect(coverage).to_contain_text("fewer than 4 reachable machines")
    expect(page.locator("#coverage .complete")).to_have_count(0)

    result = prepare_publication(page, rows_path)
    get_publish_button(page).click()
    expect(result).to_contain_text("3 pending")
    statuses = page.locator("#own-records .state")
    expect(statuses).to_have_text(["pending"] * 3)
    page.locator("#own-records button").first.click()
    expect(page.locator("#lookup-result")).to_contain_text("pending")

    run_cluster_command(quorum[3], "start")
    expect(result).to_have_text("3 records saved.")
    expect(statuses).to_have_text(["saved"] * 3)
    expect(page.locator("#lookup-result")).to_contain_text("saved")
    expect(page.locator("#import-log")).to_contain_text("3 records saved.")
    expect(page.locator("#state")).to_contain_class("complete")
    expect(coverage).to_contain_text("at least 4 machines")
    expect(page.locator("#coverage .error")).to_have_count(0)
