"""What the page shows about real peers."""

import json
import re
import secrets

import pytest
from playwright.sync_api import expect

from import_page import choose_file, preview_file, write_file
from peers import (
    MARKUP,
    get_status,
    open_page,
    run_cluster_command,
    run_lumen,
    start_cluster,
    start_peer,
)


def look_up_record(page, record_id):
    page.get_by_label("Record ID").fill(record_id)
    page.keyboard.press("Enter")
    return page.locator("#lookup-result")


def test_ring_and_coverage_show_the_cluster(page, data_directories):
    open_page(page, data_directories[0])
    expect(page.locator("#ring .own path.complete")).to_have_count(1)
    expect(page.locator("#ring .neighbor")).to_have_count(4)
    expect(page.locator("#neighbors tr")).to_have_count(4)
    expect(page.locator("#reachability")).to_contain_text("directly. Reachable neighbors: 4.")
    expect(page.locator("#coverage-detail")).to_contain_text("at least 5 machines")
    expect(page.locator("#traffic polyline")).to_have_count(2)
    expect(page.locator("#problems")).to_be_hidden()
    page.set_viewport_size({"width": 375, "height": 700})
    assert page.evaluate("() => document.documentElement.scrollWidth") <= 375


def test_lookup_shows_payloads_as_text(page, data_directories):
    text_id = run_lumen(data_directories[1], "put", input=MARKUP.encode())
    binary_id = run_lumen(data_directories[1], "put", input=b"\xff\x00")
    open_page(page, data_directories[0])
    result = look_up_record(page, f" {text_id.upper()} ")
    expect(result.locator("pre")).to_have_text(MARKUP)
    expect(result).to_contain_text(get_status(data_directories[1])["author"])
    expect(look_up_record(page, binary_id).locator("pre")).to_have_text("/wA=")
    expect(look_up_record(page, "0" * 64)).to_contain_text("No record has this ID.")
    expect(look_up_record(page, "../status")).to_contain_text("64 hexadecimal digits")


def test_isolated_peer_shows_problems_and_pending_writes(page, tmp_path):
    with start_cluster(tmp_path / "cluster", 1) as [directory]:
        open_page(page, directory)
        expect(page.locator("#problems")).to_contain_text("No other peer is reachable")
        expect(page.locator("#coverage-detail")).to_contain_text("fewer than 4 reachable")
        record_id = run_lumen(directory, "put", "--timeout-ms=1", input=b"heron", check=False)
        expect(page.locator("#pending-count")).to_have_text("1")
        expect(look_up_record(page, record_id)).to_contain_text("pending")
        ticket = run_lumen(directory, "invite")
        with start_peer(tmp_path / "joiner", "--join", ticket, "--machine-id", MARKUP):
            expect(page.locator("#neighbors")).to_contain_text(MARKUP)
    expect(page.get_by_role("alert")).to_contain_text("does not answer")
    expect(page.locator("#state")).to_be_hidden()
    expect(page.locator("#totals")).to_have_css("filter", "grayscale(1)")


def test_own_records_are_listed_as_fields(page, quorum):
    payload = f'{{"count": 12345678901234567890.10, {json.dumps(MARKUP)}: {json.dumps(MARKUP)}}}'
    run_lumen(quorum[1], "put", input=b"of another author")
    run_lumen(quorum[0], "put", input=b"plain")
    open_page(page, quorum[0])
    expect(page.locator("#own-records tbody tr")).to_have_count(1)
    record_id = run_lumen(quorum[0], "put", input=payload.encode())
    columns = ["ID", "Status", "count", MARKUP, "Payload", "Timestamp"]
    expect(page.locator("#own-records th")).to_have_text(columns)
    cells = page.locator("#own-records tbody tr").first.locator("td:nth-child(-n+4)")
    expect(cells).to_have_text([record_id[:8] + "…", "saved", "12345678901234567890.10", MARKUP])
    page.get_by_role("button", name=record_id[:8]).click()
    expect(page.locator(".payload-fields dd")).to_have_text(["12345678901234567890.10", MARKUP])


def test_any_own_record_is_found_by_text(page, quorum, tmp_path):
    rows = "".join(f"Bird {index},{'x' * 4000}\n" for index in range(1100))
    path = write_file(tmp_path / "rows.csv", f"species,site\nÉlanion blanc,Liège\n{rows}")
    run_lumen(quorum[0], "import", path)
    run_lumen(quorum[1], "put", input="élanion in Liège".encode())
    open_page(page, quorum[0])
    result = page.locator("#record-search-result")
    for text, expected in [
        ("bird", "More than 1,000 records match"),
        ("species", "Found 0 records"),
        ("LIÈGE élanion", "Found 1 record."),
    ]:
        page.get_by_label("Words in the record").fill(text)
        page.get_by_label("Words in the record").press("Enter")
        expect(result).to_contain_text(expected)
    expect(result).to_contain_text("Élanion blanc")


def test_focus_stays_on_a_record_after_a_redraw(page, quorum):
    record_id = run_lumen(quorum[0], "put", input=b"first")
    open_page(page, quorum[0])
    page.get_by_role("button", name=record_id[:8]).focus()
    run_lumen(quorum[0], "put", input=b"second")
    expect(page.locator("#own-records tbody tr")).to_have_count(2)
    expect(page.get_by_role("button", name=record_id[:8])).to_be_focused()


def test_chosen_record_is_scrolled_to_and_shows_control_bytes_as_base64(page, quorum):
    record_id = run_lumen(quorum[0], "put", input=b"\x00\x01\x1b")
    open_page(page, quorum[0])
    page.get_by_role("button", name=record_id[:8]).click()
    payload = page.locator("#lookup-result pre")
    expect(payload).to_have_text("AAEb")
    expect(payload).to_be_in_viewport(ratio=0.9)


def test_search_finds_the_records_of_the_author_key(page, quorum):
    run_lumen(quorum[1], "put", input=b"of another author")
    record_id = run_lumen(quorum[0], "put", input=MARKUP.encode())
    key = run_lumen(quorum[0], "key", "export")
    run_cluster_command(quorum[2], "stop")
    run_lumen(quorum[2], "key", "import", input=key.encode())
    run_cluster_command(quorum[2], "start")
    open_page(page, quorum[2])
    page.get_by_role("button", name="Search").click()
    expect(page.locator("#author-records")).to_contain_text("Found 1 record at")
    cells = page.locator("#author-records td:nth-child(-n+2)")
    expect(cells).to_have_text([record_id[:8] + "…", MARKUP])
    run_lumen(quorum[2], "pause")
    page.get_by_role("button", name="Search").click()
    expect(page.locator("#author-records")).to_contain_text("records may be missing")


def test_restart_on_the_same_port_advises_a_new_link_beside_each_control(page, tmp_path):
    with start_cluster(tmp_path / "cluster", 1) as [directory]:
        open_page(page, directory)
        address = (directory / "api-address").read_text()
        run_cluster_command(directory, "stop")
        with start_peer(directory, "--api", address):
            expect(page.get_by_role("alert")).to_contain_text("not logged in")
            expect(look_up_record(page, "0" * 64)).to_contain_text("Run lumen open")
            page.get_by_role("button", name="Measure").click()
            expect(page.locator("#coverage-error")).to_contain_text("Run lumen open")
            choose_file(page, write_file(tmp_path / "rows.csv", "species,count\nArdea,1\n"))
            expect(preview_file(page)).to_contain_text("Run lumen open")


@pytest.mark.chromium_only
def test_region_map_fills_in_during_catch_up(page, tmp_path):
    rows = "".join(f"{secrets.token_hex(200)},1950-06-01\n" for _ in range(4000))
    (tmp_path / "rows.csv").write_text("note,date\n" + rows)
    with start_cluster(tmp_path / "cluster", 5) as directories:
        author, receiver = directories[0], directories[4]
        run_lumen(receiver, "put", input=b"stored before the restart")
        run_lumen(tmp_path / "cluster", "cluster", "stop", "4")
        run_lumen(author, "import", tmp_path / "rows.csv", "--timestamp-column=date")
        (receiver / "config.toml").write_text('download_limit = "150kB"')
        run_lumen(tmp_path / "cluster", "cluster", "start", "4")
        run_lumen(receiver, "pause")

        responses = []
        page.on("response", lambda response: responses.append(response))
        open_page(page, receiver)
        expect(page.locator("#state")).to_contain_text("Paused")
        expect(page.locator("#regions .written").first).to_be_visible()
        with page.expect_response(lambda response: sum_counts(response, "stored") == 4001) as last:
            run_lumen(receiver, "resume")
            remainder = re.compile(r"about [123],\d00 records left")
            expect(page.locator("#fetched-detail")).to_contain_text(remainder)
        expect(page.locator("#record-count")).to_have_text("4,001")
        expect(page.locator("#regions .fetched").first).to_be_visible()
        assert any(1 < sum_counts(response, "stored") < 4001 for response in responses)

        page.locator("#regions").focus()
        for key in ["ArrowRight"] * 2 + ["ArrowDown"] * 25:
            page.keyboard.press(key)
        count = last.value.json()["segments"][1]["stored_counts"][-1]
        expect(page.locator("#region-detail")).to_contain_text(f" years old: {count} records")

        # The author's recheck can deliver some of the records, so sync may fetch fewer than 4,000.
        expect(page.locator("#state")).to_contain_text("Complete")
        page.goto("about:blank")
        with page.expect_response("**/v1/regions") as final:
            open_page(page, receiver)
        expect(page.locator("#fetched-count")).to_have_text("4,000")
        expect(page.locator("#fetched-detail")).to_contain_text(
            f", {sum_counts(final.value, 'fetched'):,} by sync"
        )


def sum_counts(response, kind):
    if not response.url.endswith("/v1/regions"):
        return 0
    return sum(sum(segment[f"{kind}_counts"]) for segment in response.json()["segments"])
