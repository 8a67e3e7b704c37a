"""Open bugs of the page. Each test asserts the promised behavior, and is expected to fail."""

import json
import re
from pathlib import Path

import pytest
from playwright.sync_api import Locator, Page, expect

from expected_failures import expect_failure
from import_page import write_file
from peers import (
    open_page,
    run_cluster_command,
    run_lumen,
    start_cluster,
    start_peer,
)

pytestmark = [pytest.mark.chromium_only, pytest.mark.timeout(150, func_only=True)]

# The page polls every second, and marks a figure as old after 2 s.
UPDATE_TIMEOUT_MS = 4000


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


@expect_failure("the header ignores the measured coverage")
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
            expect(state).not_to_contain_class("complete", timeout=UPDATE_TIMEOUT_MS)


@expect_failure("dead neighbors count as unreachable ones until they are removed")
def test_failed_machines_cause_no_advice_to_forward_a_port(page: Page, tmp_path: Path) -> None:
    """5 of 8 peers on loopback are killed."""
    with start_cluster(tmp_path / "cluster", 8) as directories:
        open_page(page, directories[0])
        kill_peers(directories[3:])
        run_lumen(directories[0], "put", "--timeout-ms=1", input=b"heron", check=False)

        while page.locator("#neighbors tr").count() > 2:
            assert "forward the port" not in page.locator("#problems").inner_text()
            page.wait_for_timeout(200)


@expect_failure("the search shows the lowest IDs, sorted by time", strict=True)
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


@expect_failure("records that the author delivers late are not counted")
def test_fetched_count_has_every_missed_record(page: Page, tmp_path: Path) -> None:
    """A peer is killed, misses an import, and restarts at once."""
    with start_cluster(tmp_path / "cluster", 8) as directories:
        kill_peers(directories[7:])
        run_lumen(directories[0], "import", write_rows(tmp_path, 600, 3000))

        run_cluster_command(directories[7], "start")
        open_page(page, directories[7])
        wait_for_text(page, "#record-count", "600")

        expect(page.locator("#fetched-count")).to_have_text("600", timeout=UPDATE_TIMEOUT_MS)


@expect_failure("the problem `possible_loss` always says that writes work")
def test_problems_agree_on_whether_writes_work(page: Page, tmp_path: Path) -> None:
    """The 3 peers that stopped first return without the 5 that saved a write."""
    with start_cluster(tmp_path / "cluster", 8) as directories:
        run_lumen(tmp_path / "cluster", "cluster", "stop", "0", "1", "2")
        run_lumen(directories[3], "put", input=b"heron")
        run_lumen(tmp_path / "cluster", "cluster", "down")
        run_lumen(tmp_path / "cluster", "cluster", "start", "0", "1", "2")
        open_page(page, directories[0])
        wait_for_text(page, "#problems", "stays partial")

        assert "Writes work" not in wait_for_text(page, "#problems", "stay pending").inner_text()


@expect_failure("the advice of the coverage panel ignores the pause", strict=True)
def test_paused_peer_gives_no_advice_to_start_peers(page: Page, quorum: list[Path]) -> None:
    """The other peers are running."""
    run_lumen(quorum[0], "pause")
    open_page(page, quorum[0])
    page.locator("#coverage rect").first.wait_for()

    assert "Start more peers" not in page.locator("#coverage-detail").inner_text()


@expect_failure("the table omits columns after the 60th without a notice", strict=True)
def test_record_table_mentions_omitted_columns(page: Page, quorum: list[Path]) -> None:
    """A record with 70 fields leaves no column for an earlier record, whose row is blank."""
    for fields in ({"species": "Ardea"}, {f"trait_{index}": 1 for index in range(70)}):
        run_lumen(quorum[0], "put", input=json.dumps(fields).encode())
    open_page(page, quorum[0])

    text = wait_for_text(page, "#own-records-panel", "2 of 2 records").inner_text()

    assert re.search("Ardea|columns|fields", text)


@expect_failure("the list ends at 2 MiB, without Show more", strict=True)
def test_recent_records_continue_after_large_ones(
    page: Page, quorum: list[Path], tmp_path: Path
) -> None:
    """The peer has written 60 records of 60 kB."""
    run_lumen(quorum[0], "import", write_rows(tmp_path, 60, 60_000))
    open_page(page, quorum[0])
    button, rows = page.locator("#more-records"), page.locator("#own-records tbody tr")

    button.click()
    rows.nth(20).wait_for()

    assert rows.count() == 60 or button.is_visible()


@expect_failure("the cell is cut between the two halves of a surrogate pair", strict=True)
def test_shortened_cell_has_whole_characters(page: Page, quorum: list[Path]) -> None:
    """The 80th character of a payload is an emoji."""
    run_lumen(quorum[0], "put", input=("x" * 79 + "\N{BIRD}" * 2).encode())
    open_page(page, quorum[0])

    cell = wait_for_text(page, "#own-records td", "xxx")

    assert cell.evaluate("cell => cell.textContent.isWellFormed()")


@expect_failure("the used code is reported, although the session is valid")
def test_used_link_keeps_a_tab_logged_in(page: Page, quorum: list[Path]) -> None:
    """The link is opened again in the tab that it logged in."""
    url = run_lumen(quorum[0], "open", "--print")
    page.goto(url)
    page.get_by_role("main").wait_for()

    with page.expect_response("**/v1/page-sessions"):
        page.goto(url)
    page.wait_for_timeout(300)

    assert "not logged in" not in page.locator("#connection-error").inner_text()


@expect_failure("a panel keeps its error until its next use", strict=True)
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

            expect(result).to_be_hidden(timeout=UPDATE_TIMEOUT_MS)
