"""Headless Chromium, and a cluster that the tests share."""

import shutil

import pytest
from playwright.sync_api import expect, sync_playwright

from peers import start_cluster

TIMEOUT_MS = 90_000
CHROMIUM_ARGUMENTS = [
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-gpu",
    "--disable-quic",
    "--disable-sync",
    "--no-first-run",
    "--no-proxy-server",
    # No DNS query leaves the browser. `other-site.test` stands for a rebound name.
    "--host-resolver-rules=MAP other-site.test 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
]

expect.set_options(timeout=TIMEOUT_MS)


@pytest.fixture(scope="session")
def browser():
    path = shutil.which("chromium") or shutil.which("chromium-browser")
    if path is None:
        pytest.skip("the web page is not tested, because chromium is not on PATH")
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=path, args=CHROMIUM_ARGUMENTS)


@pytest.fixture
def page(browser):
    """Fails the test on an uncaught exception, a dialog or a policy violation."""
    with browser.new_context() as context:
        context.set_default_timeout(TIMEOUT_MS)
        page = context.new_page()
        errors, messages = [], []
        page.on("pageerror", lambda error: errors.append(error))
        page.on("dialog", lambda dialog: (errors.append(dialog.message), dialog.dismiss()))
        page.on("console", lambda message: messages.append(message.text))
        yield page
    assert errors + [text for text in messages if "Content Security Policy" in text] == []


@pytest.fixture(scope="session")
def data_directories(browser, tmp_path_factory):
    with start_cluster(tmp_path_factory.mktemp("cluster"), 5) as directories:
        yield directories
