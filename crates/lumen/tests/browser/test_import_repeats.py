"""Repeated, extended and interrupted imports ask when in doubt, and show true states."""

from pathlib import Path

import pytest
from playwright.sync_api import expect

from import_page import (
    choose_file,
    get_publish_button,
    prepare_publication,
    preview_file,
    write_file,
)
from peers import open_page, run_cluster_command, run_lumen, suspend_peer

ROWS = "species,count,date\n" + "".join(f"Ardea,{index},2020-05-01\n" for index in range(3))


@pytest.fixture
def result(page, data_directories):
    open_page(page, data_directories[3])
    return page.locator("#import-result")


def publish_file(page, path: Path) -> None:
    result = prepare_publication(page, path)
    get_publish_button(page).click()
    expect(result).to_contain_text("saved.")


def test_doubtful_repeats_cause_questions(page, quorum, tmp_path):
    open_page(page, quorum[0])
    points = "point,start,species\nP1,08:00,Ardea\nP1,08:00,Otis\nP1,08:00,Pica\n"
    places = "species,site,date,count,lon,lat\nBubo,Wood,2020-05-01,1,3.7,51.1\n"
    for content, options, added_rows, expected in [
        (points, [], "P1,08:00,Sitta\n", "equals a published row"),
        (places, ["--drop-columns=lon,lat"], "", "may be a re-saved copy"),
    ]:
        path = write_file(tmp_path / f"first{len(options)}.csv", content)
        run_lumen(quorum[0], "import", path, *options)
        choose_file(page, write_file(tmp_path / f"{len(options)}.csv", content + added_rows))
        expect(preview_file(page)).to_contain_text(expected)


def test_extended_file_keeps_its_earlier_source(page, quorum, tmp_path):
    ann = write_file(tmp_path / "ann.csv", "species,count\nArdea,1\nOtis,2\n")
    bob = write_file(tmp_path / "bob.csv", "species,count\nArdea,1\nPica,3\n")
    run_lumen(quorum[0], "import", ann)
    run_lumen(quorum[0], "import", bob, "--source=Bob")
    open_page(page, quorum[0])
    choose_file(page, write_file(bob, bob.read_text() + "Otis,2\nSitta,4\n"))
    result = preview_file(page)
    expect(result).to_contain_text("2 new, 2 already published")

    choose_file(page, write_file(tmp_path / "copy.csv", bob.read_text()))
    expect(preview_file(page)).to_contain_text("equals a published row")


def test_extended_file_keeps_its_dropped_column_and_omitted_row(page, quorum, tmp_path):
    header, rows = "species,count,nest\n", "Ardea,1,oak\nOrchis,2,oak\n"
    open_page(page, quorum[0])
    page.get_by_text("More options").click()
    page.get_by_label("Drop columns").fill("nest")
    page.get_by_label("Skip lines").fill("3")
    publish_file(page, write_file(tmp_path / "list.csv", header + rows))

    page.goto("about:blank")
    open_page(page, quorum[0])
    path = write_file(tmp_path / "list.csv", f"{header}Otis,3,oak\n{rows}")
    result = prepare_publication(page, path)
    expect(result).to_contain_text("reusing the options of its earlier imports")
    expect(result.locator("td:nth-child(n+3)")).to_have_text(["Otis", "3"])

    choose_file(page, write_file(path, header + rows.replace("1", "01")))
    expect(preview_file(page)).to_contain_text("1 new row, and also lacks or changes 1")
    result.get_by_role("button", name="Publish the new rows").click()
    expect(result).to_contain_text("1 row: 1 new")


def test_doubtful_header_is_a_question_of_the_preview(page, result, tmp_path):
    content = "Heron,North pond,adult\nStork,South wood,juvenile\nCrane,North pond,adult\n"
    choose_file(page, write_file(tmp_path / "list.csv", content))
    expect(preview_file(page)).to_contain_text("should name the columns")
    expect(get_publish_button(page)).to_have_count(0)


def test_extended_file_continues_an_unfinished_import(page, quorum, tmp_path):
    open_page(page, quorum[0])
    prepare_publication(page, write_file(tmp_path / "list.csv", ROWS))
    with suspend_peer(quorum[3]):
        get_publish_button(page).click()
        expect(page.locator("#record-detail")).not_to_have_text("0 written here")
        run_cluster_command(quorum[0], "stop", "--kill")
    run_cluster_command(quorum[0], "start")
    page.goto("about:blank")
    open_page(page, quorum[0])
    page.locator("#problems").get_by_role("button", name="Continue").click()
    publish_file(page, write_file(tmp_path / "list.csv", ROWS + "Otis,1,2020-05-02\n"))
    expect(page.locator("#import-log")).to_contain_text("continued by a later import")
    assert "list.csv" not in run_lumen(quorum[0], "status")


def test_own_records_of_a_backup_are_not_new(page, quorum, tmp_path):
    run_lumen(quorum[0], "import", write_file(tmp_path / "list.csv", ROWS))
    run_lumen(quorum[0], "export", "--output", tmp_path / "backup.records")
    open_page(page, quorum[0])
    publish_file(page, tmp_path / "backup.records")
    expect(page.locator("#import-result")).to_contain_text("0 records saved. 3 rows had been")


def test_loss_of_most_machines_ends_the_wait_for_a_save(page, quorum, tmp_path):
    open_page(page, quorum[0])
    result = prepare_publication(page, write_file(tmp_path / "list.csv", ROWS))
    with suspend_peer(quorum[1]), suspend_peer(quorum[2]), suspend_peer(quorum[3]):
        get_publish_button(page).click()
        expect(result).to_contain_text("3 pending")
