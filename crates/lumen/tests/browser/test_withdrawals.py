"""Correcting and withdrawing records."""

from playwright.sync_api import expect

from import_page import choose_file, get_publish_button, preview_file, write_file
from peers import open_page, run_lumen


def test_rows_are_corrected_and_withdrawn(page, quorum, tmp_path):
    rows = "species,site,count\nArdea,Pond,1\nOtis,Field,2\nPica,Wood,3\n"
    run_lumen(quorum[0], "import", write_file(tmp_path / "<b>.csv", rows))
    open_page(page, quorum[0])
    choose_file(page, write_file(tmp_path / "<b>.csv", rows.replace("Ardea", "Egretta")))
    result = preview_file(page)
    page.get_by_role("button", name="Publish the corrections").click()
    expect(result).to_contain_text("To withdraw as corrected: 1 row (line 2)")
    get_publish_button(page).click()
    expect(result).to_contain_text("1 record withdrawn.")

    page.locator("#own-records").get_by_role("row", name="Otis").get_by_role("button").click()
    panel = page.locator("#lookup-panel")
    panel.get_by_role("button", name="Withdraw…").click()
    expect(panel).to_contain_text("cannot recall the copies")
    panel.get_by_role("button", name="Withdraw 1 record").click()
    expect(panel).to_contain_text("1 record withdrawn.")
    panel.get_by_role("button", name="Look up").click()
    expect(panel).to_contain_text("This record was withdrawn by you.")
    expect(page.locator("#own-records")).not_to_contain_text("Otis")

    page.get_by_role("button", name="List", exact=True).click()
    page.locator("#datasets").get_by_role("button", name="Withdraw…").click()
    page.get_by_role("button", name="Withdraw 2 records of “<b>”").click()
    expect(page.locator("#dataset-withdrawal")).to_contain_text("2 records withdrawn.")
    expect(page.locator("#own-records")).not_to_contain_text("Pica")


def test_record_without_a_quorum_is_marked(page, quorum, tmp_path):
    run_lumen(quorum[0], "import", write_file(tmp_path / "birds.csv", "species,site\nOtis,Field\n"))
    open_page(page, quorum[0])
    page.locator("#own-records").get_by_role("row", name="Otis").get_by_role("button").click()
    panel = page.locator("#lookup-panel")
    expect(panel).to_contain_text("Otis")
    expect(panel).not_to_contain_text("may have been withdrawn")
    run_lumen(quorum[0], "pause")
    panel.get_by_role("button", name="Look up").click()
    expect(panel).to_contain_text("may have been withdrawn")
    expect(panel).to_contain_text("Otis")


def test_unconfirmed_record_is_read_again_once_its_write_is_saved(page, quorum):
    run_lumen(quorum[0], "pause")
    run_lumen(quorum[0], "put", "--timeout-ms=0", input=b"nest", check=False)
    open_page(page, quorum[0])
    page.locator("#own-records button").first.click()
    result = page.locator("#lookup-result")
    expect(result).to_contain_text("may have been withdrawn")
    run_lumen(quorum[0], "resume")
    expect(result).to_contain_text("saved: this peer")
    expect(result).not_to_contain_text("may have been withdrawn")
