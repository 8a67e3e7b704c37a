"""Login, and the separation of the API from other sites."""

import http.client
import os
import stat
import sys
from pathlib import Path

import pytest
from playwright.sync_api import Error, expect

from peers import get_origin, get_status, open_page, run_lumen

FETCH_STATUS_CODE = """async ([method, url, token]) => {
    const headers = {Authorization: `Bearer ${token ?? sessionStorage.getItem("lumen-session")}`};
    return (await fetch(url, {method, headers})).status;
}"""


@pytest.mark.skipif(sys.platform != "linux", reason="the mock browser replaces xdg-open")
def test_open_logs_in_without_exposing_a_secret(page, data_directories, tmp_path):
    directory = data_directories[0]
    os.mkfifo(tmp_path / "arguments")
    launcher = tmp_path / "xdg-open"
    launcher.write_text(f'#!/bin/sh\nprintf %s "$*" > "{tmp_path}/arguments"\n')
    launcher.chmod(0o700)
    url = run_lumen(directory, "open", env={"PATH": str(tmp_path)})
    redirect_path = Path((tmp_path / "arguments").read_text())
    assert redirect_path == directory / "open-page.html"
    assert stat.S_IMODE(redirect_path.stat().st_mode) == 0o600

    requests = []
    page.on("request", lambda request: requests.append(request))
    page.goto(redirect_path.as_uri(), wait_until="commit")
    expect(page.locator("#state")).to_contain_text("Complete")
    assert page.url == get_origin(directory) + "/"
    page.reload()
    expect(page.locator("#state")).to_contain_text("Complete")
    assert all(request.url.startswith(page.url) for request in requests[1:])
    assert page.context.cookies() == []

    token = (directory / "api-token").read_text()
    log = directory.with_suffix(".log").read_text()
    assert token not in str([url, log, [(request.url, request.headers) for request in requests]])
    assert url.partition("=")[2] not in log


def test_link_works_once(page, data_directories):
    url = run_lumen(data_directories[0], "open", "--print")
    page.goto(url)
    expect(page.get_by_role("main")).to_be_visible()
    second_page = page.context.new_page()
    second_page.goto(url)
    expect(second_page.get_by_role("alert")).to_contain_text("not logged in")
    expect(second_page.get_by_role("main")).to_be_hidden()
    open_page(second_page, data_directories[0])
    expect(second_page.get_by_role("alert")).to_be_hidden()


def test_session_is_limited_to_the_requests_of_the_page(page, data_directories):
    open_page(page, data_directories[0])
    assert page.evaluate(FETCH_STATUS_CODE, ["GET", "/v1/status"]) == 200
    for request in ["GET /v1/invite", "POST /v1/page-codes", "POST /v1/pause", "POST /v1/records"]:
        assert page.evaluate(FETCH_STATUS_CODE, request.split()) == 401, request
    assert page.evaluate(FETCH_STATUS_CODE, ["POST", "/v1/lost-writes/dismiss"]) == 401


@pytest.mark.chromium_only
def test_other_origins_and_host_names_are_refused(page, data_directories):
    directory = data_directories[0]
    origin, token = get_origin(directory), (directory / "api-token").read_text()
    assert page.goto(origin.replace("127.0.0.1", "other-site.test")).status == 403
    assert page.evaluate(FETCH_STATUS_CODE, ["POST", "/v1/pause", token]) == 403
    page.goto(get_origin(data_directories[1]) + "/health")
    with pytest.raises(Error, match="Failed to fetch"):
        page.evaluate(FETCH_STATUS_CODE, ["POST", origin + "/v1/pause", token])
    assert not get_status(directory)["is_paused"]


@pytest.mark.chromium_only
def test_policy_forbids_markup_from_strings(page, data_directories):
    open_page(page, data_directories[0])
    with pytest.raises(Error, match="TrustedHTML"):
        page.evaluate("() => { document.body.innerHTML = '<b>text</b>' }")


def test_oversized_upload_is_refused_before_its_body(data_directories):
    directory = data_directories[0]
    connection = http.client.HTTPConnection((directory / "api-address").read_text(), timeout=30)
    token = (directory / "api-token").read_text()
    headers = {"Authorization": f"Bearer {token}", "Content-Length": str(2**30 + 1)}
    connection.request("POST", "/v1/uploads", headers=headers)
    assert connection.getresponse().status == 413
