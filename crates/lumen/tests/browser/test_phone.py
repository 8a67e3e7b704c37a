"""The page on a narrow touch screen."""

import pytest
from playwright.sync_api import expect

from import_page import prepare_publication, write_file
from peers import open_page, run_lumen

MEASURE_LABEL_SIZES = """() => [...document.querySelectorAll("svg text")].map(
    (label) => parseFloat(getComputedStyle(label).fontSize) * label.getScreenCTM().a)"""
MEASURE_CONTROL_HEIGHTS = """() =>
    [...document.querySelectorAll("a, button, input, select, summary")]
    .filter((control) => control.checkVisibility()).map((control) => control.offsetHeight)"""


@pytest.fixture
def context_options():
    return {"viewport": {"width": 390, "height": 800}, "has_touch": True}


@pytest.mark.chromium_only
def test_labels_are_readable_and_a_tap_selects_a_region(page, data_directories, tmp_path):
    run_lumen(data_directories[1], "put", input=b'{"note": "' + b"x" * 300 + b'"}')
    open_page(page, data_directories[1])
    prepare_publication(page, write_file(tmp_path / ("n" * 90 + ".csv"), f"a,b\n{'y' * 200},1\n"))
    page.get_by_text("More options").tap()
    page.locator("#own-records button").first.tap()
    expect(page.locator("#lookup-result")).to_contain_text("Author")
    assert page.evaluate("() => document.documentElement.scrollWidth") <= 390
    assert min(page.evaluate(MEASURE_LABEL_SIZES)) >= 11
    assert min(page.evaluate(MEASURE_CONTROL_HEIGHTS)) >= 44

    cell = page.locator("#regions .written").first
    cell.tap()
    expect(page.locator("#region-detail")).to_contain_text("written here")
    expect(page.locator("#region-detail")).not_to_contain_text("of which 0 written")
    expect(page.locator("#region-detail")).to_be_in_viewport()
    box = page.locator("#regions .selection").bounding_box()
    assert min(box["width"], box["height"]) >= 22
