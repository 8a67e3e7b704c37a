"""Pending rows that damage on disk destroys."""

import re
import time
from pathlib import Path

from playwright.sync_api import Page, expect

from import_page import write_file
from peers import get_status, open_page, run_cluster_command, run_lumen


def look_up_until_available(page: Page, record_id: str) -> None:
    """After a restart, the peer may be unable to search the network for up to 60 s."""
    result, deadline = page.locator("#lookup-result"), time.monotonic() + 60
    page.locator("#lookup-id").fill(record_id)
    while time.monotonic() < deadline:
        page.locator("#lookup-id").press("Enter")
        expect(result).to_contain_text(re.compile("This write was lost|retry later"))
        if "retry later" not in result.inner_text():
            return
        page.wait_for_timeout(1000)


def test_destroyed_pending_rows_are_lost_until_they_are_imported_again(
    page: Page, quorum: list[Path], tmp_path: Path
) -> None:
    peer = quorum[0]
    path = write_file(tmp_path / "list.csv", "species,count\nArdea,1\nArdea,2\nArdea,3\n")
    run_lumen(peer, "pause")
    run_lumen(peer, "import", path, check=False)
    record_id = run_lumen(peer, "put", "--timeout-ms=0", input=b"Ardea", check=False)
    run_cluster_command(peer, "stop")
    for log_path in peer.glob("records-*.log"):
        log_path.write_bytes(log_path.read_bytes().replace(b"Ardea", b"Brdea"))
    run_cluster_command(peer, "start")
    run_lumen(peer, "resume")

    for _ in range(2):
        open_page(page, peer)
        expect(page.locator("#pending-detail")).to_have_text("but 4 writes lost to disk damage")
        expect(page.locator("#problems")).to_contain_text("up to 3 of its rows were lost")
        expect(page.locator("#import-log")).to_contain_text("Unfinished: at least 0 of 3 rows")
        look_up_until_available(page, record_id)
        expect(page.locator("#lookup-result")).to_contain_text("This write was lost")
        page.goto("about:blank")
        run_cluster_command(peer, "stop")
        run_cluster_command(peer, "start")

    run_lumen(peer, "import", path, "--duplicate-check=local", check=False)
    run_lumen(peer, "status", "--dismiss-lost-writes")
    open_page(page, peer)
    expect(page.locator("#import-log")).to_contain_text("3 records saved.")
    expect(page.locator("#pending-detail")).to_have_text("every remaining write is saved")
    expect(page.locator("#problems")).not_to_contain_text("lost")
    assert get_status(peer)["store"]["own_record_count"] == 3
