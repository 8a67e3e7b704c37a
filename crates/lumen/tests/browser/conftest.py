"""Headless Chromium and Firefox, and clusters that the tests share."""

import shutil

import pytest
from playwright.sync_api import expect, sync_playwright

from peers import start_cluster

TIMEOUT_MS = 90_000
EXECUTABLE_NAMES = {
    "chromium": ["chromium", "chromium-browser"],
    "firefox": ["firefox-esr", "firefox"],
}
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
FIREFOX_PREFERENCES = {"network.dns.disabled": True, "network.proxy.type": 0}

expect.set_options(timeout=TIMEOUT_MS)


def pytest_configure(config):
    config.addinivalue_line("markers", "chromium_only: needs a feature of Chromium or its driver")


def pytest_generate_tests(metafunc):
    if "browser" in metafunc.fixturenames:
        is_chromium_only = metafunc.definition.get_closest_marker("chromium_only")
        names = ["chromium"] if is_chromium_only else list(EXECUTABLE_NAMES)
        metafunc.parametrize("browser", names, indirect=True, scope="session")


@pytest.fixture(scope="session")
def playwright():
    with sync_playwright() as playwright:
        yield playwright


@pytest.fixture(scope="session")
def browser(request, playwright):
    path = next(filter(None, map(shutil.which, EXECUTABLE_NAMES[request.param])), None)
    if path is None:
        pytest.skip(f"the web page is not tested in {request.param}, which is not on PATH")
    if request.param == "chromium":
        browser = playwright.chromium.launch(executable_path=path, args=CHROMIUM_ARGUMENTS)
    else:
        # This channel drives an unmodified Firefox through WebDriver BiDi.
        browser = playwright.firefox.launch(
            channel="moz-firefox", executable_path=path, firefox_user_prefs=FIREFOX_PREFERENCES
        )
    yield browser
    browser.close()


@pytest.fixture
def context_options():
    return {}


@pytest.fixture
def page(browser, context_options):
    """Fails the test on an uncaught exception, a dialog or a policy violation."""
    with browser.new_context(**context_options) as context:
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


@pytest.fixture
def quorum(tmp_path):
    """The data directories of 4 peers, all of which a save needs."""
    with start_cluster(tmp_path / "cluster", 4) as directories:
        yield directories
