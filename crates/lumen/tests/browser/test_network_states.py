"""The header, Coverage and the notices follow the network, and measure it sparingly."""

import os
import re
import secrets
import signal

import httpx
from playwright.sync_api import expect

from expected_failures import poll_until
from import_page import write_file
from peers import get_origin, get_status, open_page, run_cluster_command, run_lumen, start_cluster

COUNT_MEASUREMENTS = """() => performance.getEntriesByType("resource")
    .filter(({ name }) => name.endsWith("/v1/coverage")).length"""
# The page's clocks advance without its timers.
ADVANCE_CLOCKS = """(milliseconds) => {
    for (const clock of [Date, performance]) {
        const getTime = clock.now.bind(clock);
        clock.now = () => getTime() + milliseconds;
    }
}"""
# The path's responses get the fields of `window.overrides[path]`.
OVERRIDE_RESPONSES = """(overrides) => {
    if (!window.overrides) {
        const fetchResponse = window.fetch;
        window.fetch = async (path, options) => {
            const override = window.overrides[path];
            if (override === "stall") return new Promise(() => {});
            const response = await fetchResponse(path, options);
            return override ? Response.json({ ...(await response.json()), ...override }) : response;
        };
    }
    window.overrides = overrides;
}"""


def kill_peers(directories):
    """All at once, so that no voter is replaced in between."""
    for pid in [int((directory / "pid").read_text()) for directory in directories]:
        os.kill(pid, signal.SIGKILL)


def test_lost_quorum_names_the_missing_machines(page, tmp_path):
    """Of 6 peers, 4 are killed. The ring then also has too few copies."""
    with start_cluster(tmp_path / "cluster", 6) as directories:
        machine_id = get_status(directories[0])["machine_id"]
        open_page(page, directories[5])
        detail = page.locator("#coverage-detail")
        expect(detail).to_contain_text("at least 6 machines")

        kill_peers(directories[:4])

        expect(detail).to_contain_text("of the ring has no quorum")
        expect(detail).to_contain_text(f"“{machine_id}”")
        expect(detail).to_contain_text("only need to come back")
        expect(detail).not_to_contain_text("Start more peers")
        expect(page.locator("#problems")).to_contain_text("This slice has no quorum")


def test_header_shows_a_lost_quorum_outside_the_slice(page, data_directories):
    open_page(page, data_directories[0])
    expect(page.locator("#coverage-detail")).to_contain_text("at least 5 machines")
    missing = {
        "range": {"start": 0, "length": 2**30},
        "missing_machines": ["`attic`"],
        "damaged_machines": [],
        "missing_holders": [],
    }
    page.evaluate(OVERRIDE_RESPONSES, {"/v1/coverage": {"ranges_without_quorum": [missing]}})

    page.get_by_role("button", name="Measure").click()

    expect(page.locator("#state")).to_have_text("Complete, but Coverage shows no quorum")
    expect(page.locator("#coverage-detail")).to_contain_text("voters on “`attic`” are missing")


def test_header_shows_silent_neighbors_before_the_peer_drops_them(page, data_directories):
    open_page(page, data_directories[0])
    reachability = {"state": "public", "reachable_neighbor_count": 2, "public_neighbor_count": 2}

    page.evaluate(OVERRIDE_RESPONSES, {"/v1/status": {"reachability": reachability}})

    expect(page.locator("#state")).to_have_text("Complete, but 2 of 4 neighbors cannot be reached")
    expect(page.locator("#state")).to_contain_class("warning")


def test_pause_leaves_no_warning_behind(page, quorum):
    """No measurement ends after the pause, so only the one during the pause could warn."""
    open_page(page, quorum[0])
    run_lumen(quorum[0], "pause")
    expect(page.locator("#coverage-detail")).to_contain_text("paused")
    page.evaluate(OVERRIDE_RESPONSES, {"/v1/coverage": "stall"})

    run_lumen(quorum[0], "resume")

    expect(page.locator("#state")).to_have_text("Complete: the slice is up to date")


def test_paused_peer_is_not_called_reachable(page, quorum):
    open_page(page, quorum[0])
    expect(page.locator("#reachability")).to_contain_text("reachable directly")

    run_lumen(quorum[0], "pause")

    expect(page.locator("#reachability")).to_contain_text("paused")
    expect(page.locator("#reachability")).not_to_contain_text("directly")


def test_unchanged_network_is_not_measured_again(page, data_directories):
    open_page(page, data_directories[0])
    expect(page.locator("#coverage-detail")).to_contain_text("at least 5 machines")
    count = page.evaluate(COUNT_MEASUREMENTS)

    for _ in range(4):
        page.evaluate(ADVANCE_CLOCKS, 200_000)
        page.wait_for_timeout(1500)

    # A young cluster may still change once.
    assert page.evaluate(COUNT_MEASUREMENTS) <= count + 1
    expect(page.locator("#coverage-detail")).to_contain_text("Measured at")


def test_estimate_of_a_catch_up_is_near_the_remainder(page, tmp_path):
    """The receiver has records of every year, so it finds the missing ones only gradually."""
    row_count = 63_000

    def import_rows(directory, name, count):
        dates = (f"{1990 + index % 30}-{1 + index % 12:02}-01" for index in range(count))
        rows = "".join(f"{secrets.token_hex(10)},{date}\n" for date in dates)
        path = write_file(tmp_path / name, f"note,date\n{rows}")
        run_lumen(directory, "import", path, "--timestamp-column=date")

    with start_cluster(tmp_path / "cluster", 5) as directories:
        receiver = directories[4]
        import_rows(receiver, "earlier.csv", 3000)
        run_cluster_command(receiver, "stop")
        import_rows(directories[0], "missed.csv", row_count - 3000)
        run_cluster_command(directories[0], "stop")
        (receiver / "config.toml").write_text('download_limit = "200kB"')
        run_cluster_command(receiver, "start")
        token = (receiver / "api-token").read_text().strip()
        headers = {"Authorization": f"Bearer {token}"}
        totals = []

        def sample_status():
            status = httpx.get(f"{get_origin(receiver)}/v1/status", headers=headers).json()
            if estimate := status["sync"]["remaining_record_count"]:
                totals.append(status["record_count"] + estimate)
            return status["record_count"] > row_count / 10

        assert poll_until(sample_status, 90)
        assert totals
        assert all(0.8 * row_count < total < 1.2 * row_count for total in totals), totals
        open_page(page, receiver)
        expect(page.locator("#fetched-detail")).to_contain_text(re.compile("about .* left"))
