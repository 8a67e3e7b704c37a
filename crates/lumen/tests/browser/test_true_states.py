"""The page shows no state or advice against what it has measured, and says what it omits."""

import json
import re
from pathlib import Path

import pytest
from playwright.sync_api import Locator, Page, expect

from expected_failures import poll_until
from import_page import write_file
from peers import (
    get_status,
    open_page,
    run_cluster_command,
    run_lumen,
    start_cluster,
    start_peer,
)


def wait_for_text(page: Page, selector: str, text: str | re.Pattern[str]) -> Locator:
    locator = page.locator(selector, has_text=text)
    locator.wait_for()
    return locator


def write_rows(directory: Path, row_count: int, note_bytes: int = 1) -> Path:
    rows = (f"{index},2024-05-01,{'x' * note_bytes}\n" for index in range(row_count))
    return write_file(directory / "list.csv", "count,date,note\n" + "".join(rows))


def kill_peers(data_directories: list[Path]) -> None:
    for directory in data_directories:
        run_cluster_command(directory, "stop", "--kill")


def test_header_is_not_green_beside_too_few_copies(page: Page, tmp_path: Path) -> None:
    """Of 5 peers, one has room for only a short slice, and one stops."""
    with start_cluster(tmp_path / "cluster", 4) as directories:
        run_lumen(directories[0], "import", write_rows(tmp_path, 2000, 5000))
        ticket = run_lumen(directories[0], "invite")
        with start_peer(tmp_path / "small", "--join", ticket, "--disk-quota=1MB"):
            open_page(page, directories[0])
            page.locator("#neighbors tr").nth(3).wait_for()

            run_cluster_command(directories[3], "stop")
            wait_for_text(page, "#coverage-detail", "fewer than 4")

            state = page.locator("#state")
            expect(state).not_to_contain_class("complete")


def test_search_shows_the_newest_records_or_says_otherwise(
    page: Page, quorum: list[Path], tmp_path: Path
) -> None:
    """The author has 3,000 records, of which 1,000 are from 2024."""
    rows = "".join(f"{index},{2022 + index % 3}-05-01\n" for index in range(3000))
    path = write_file(tmp_path / "list.csv", f"count,date\n{rows}")
    run_lumen(quorum[0], "import", path, "--timestamp-column=date")
    open_page(page, quorum[0])

    page.get_by_role("button", name="Search").click()

    text = wait_for_text(page, "#author-records", "2024-05-01").inner_text()
    assert "arbitrary" in text or "2022-05-01" not in text


def test_paused_peer_gives_no_advice_to_start_peers(page: Page, quorum: list[Path]) -> None:
    """The other peers are running."""
    run_lumen(quorum[0], "pause")
    open_page(page, quorum[0])
    page.locator("#coverage rect").first.wait_for()

    assert "Start more peers" not in page.locator("#coverage-detail").inner_text()


def test_record_table_mentions_omitted_columns(page: Page, quorum: list[Path]) -> None:
    """A record with 70 fields leaves no column for an earlier record, whose row is blank."""
    for fields in ({"species": "Ardea"}, {f"trait_{index}": 1 for index in range(70)}):
        run_lumen(quorum[0], "put", input=json.dumps(fields).encode())
    open_page(page, quorum[0])

    text = wait_for_text(page, "#own-records-panel", "2 of 2 records").inner_text()

    assert re.search("Ardea|columns|fields", text)


def test_recent_records_say_that_large_ones_end_the_list(
    page: Page, quorum: list[Path], tmp_path: Path
) -> None:
    """The peer has written 60 records of 60 kB."""
    run_lumen(quorum[0], "import", write_rows(tmp_path, 60, 60_000))
    open_page(page, quorum[0])
    button, rows = page.locator("#more-records"), page.locator("#own-records tbody tr")

    button.click()
    rows.nth(20).wait_for()

    assert rows.count() < 60
    expect(page.locator("#own-records-detail")).to_contain_text("no room for more")


def test_shortened_cell_has_whole_characters(page: Page, quorum: list[Path]) -> None:
    """The 80th character of a payload is an emoji."""
    run_lumen(quorum[0], "put", input=("x" * 79 + "\N{BIRD}" * 2).encode())
    open_page(page, quorum[0])

    cell = wait_for_text(page, "#own-records td", "xxx")

    assert cell.evaluate("cell => cell.textContent.isWellFormed()")


def test_used_link_keeps_a_tab_logged_in(page: Page, quorum: list[Path]) -> None:
    """The link is opened again in the tab that it logged in."""
    url = run_lumen(quorum[0], "open", "--print")
    page.goto(url)
    page.get_by_role("main").wait_for()

    with page.expect_response("**/v1/page-sessions"):
        page.goto(url)
    page.wait_for_timeout(300)

    assert "not logged in" not in page.locator("#connection-error").inner_text()


def test_new_login_clears_login_errors(page: Page, tmp_path: Path) -> None:
    """The peer restarts on its port, a search fails, and the tab gets a new link."""
    with start_cluster(tmp_path / "cluster", 1) as [directory]:
        open_page(page, directory)
        api_option = f"--api={(directory / 'api-address').read_text()}"
        kill_peers([directory])
        with start_peer(directory, api_option):
            alert = wait_for_text(page, "#connection-error", "not logged in")
            page.get_by_role("button", name="Search").click()
            result = wait_for_text(page, "#author-records", "not logged in")

            open_page(page, directory)
            alert.wait_for(state="hidden")

            expect(result).to_be_hidden()


def test_fetched_count_has_every_missed_record(page: Page, tmp_path: Path) -> None:
    """A peer is killed, misses an import, and restarts at once."""
    with start_cluster(tmp_path / "cluster", 8) as directories:
        kill_peers(directories[7:])
        run_lumen(directories[0], "import", write_rows(tmp_path, 600, 3000))

        run_cluster_command(directories[7], "start")
        open_page(page, directories[7])
        wait_for_text(page, "#record-count", "600")

        expect(page.locator("#fetched-count")).to_have_text("600")


@pytest.mark.chromium_only
def test_write_without_a_quorum_is_shown_on_four_machines(page: Page, tmp_path: Path) -> None:
    """Of 9 peers, the 5 oldest are killed."""
    with start_cluster(tmp_path / "cluster", 9) as directories:
        # While only 5 or 7 peers vote, most of them can be among the survivors.
        assert poll_until(lambda: get_status(directories[8])["min_voter_count"] == 9, 90)
        kill_peers(directories[:5])
        record_id = run_lumen(directories[8], "put", "--timeout-ms=1000", input=b"x", check=False)
        open_page(page, directories[8])
        wait_for_text(page, "#pending-detail", "all on 4 machines, waiting for a quorum")

        page.locator("#lookup-id").fill(record_id)
        page.locator("#lookup-id").press("Enter")

        wait_for_text(page, "#lookup-result", "pending: on 4 machines")
