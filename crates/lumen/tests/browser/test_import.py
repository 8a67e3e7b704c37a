"""File import with a preview."""

import json

from playwright.sync_api import expect

from peers import MARKUP, get_status, open_page, run_lumen

PRIVATE_ROWS = f"species\tprivate_latitude\nArdea\t51.123456\n{MARKUP}\t\n"


def choose_file(page, text):
    file = {"name": "rows.csv", "mimeType": "text/csv", "buffer": text.encode()}
    page.get_by_label("File", exact=True).set_input_files(file)


def preview_file(page):
    page.get_by_role("button", name="Preview").press("Enter")
    return page.locator("#import-result")


def export_own_records(data_directory):
    return run_lumen(data_directory, "export", "--author", get_status(data_directory)["author"])


def test_private_columns_need_a_choice_and_publication_needs_a_preview(page, data_directories):
    directory = data_directories[2]
    open_page(page, directory)
    publish_button = page.get_by_role("button", name="Publish")
    choose_file(page, PRIVATE_ROWS)
    expect(preview_file(page)).to_contain_text("Set “Private columns”")
    expect(publish_button).to_have_count(0)

    page.get_by_label("Private columns").select_option("drop")
    result = preview_file(page)
    expect(result.locator("td")).to_have_text(["Ardea", MARKUP])
    assert get_status(directory)["store"]["own_record_count"] == 0

    for key in ["Tab", "Tab", "Enter"]:
        page.keyboard.press(key)
    expect(result).to_have_text("2 records saved.")
    exported = export_own_records(directory)
    assert len(exported.splitlines()) == 2
    assert json.dumps(MARKUP) in exported
    assert "private_latitude" not in exported

    expect(preview_file(page)).to_contain_text("0 new, 2 already published")
    expect(publish_button).to_have_count(0)


def test_changed_input_withdraws_the_preview(page, data_directories):
    open_page(page, data_directories[3])
    publish_button = page.get_by_role("button", name="Publish")
    choose_file(page, PRIVATE_ROWS)
    page.get_by_label("Private columns").select_option("include")
    expect(preview_file(page)).to_contain_text("including the private columns")
    page.get_by_label("Private columns").select_option("drop")
    expect(publish_button).to_have_count(0)

    page.get_by_label("Private columns").select_option("include")
    result = preview_file(page)
    publish_button.click()
    expect(result).to_have_text("2 records saved.")
    assert "51.123456" in export_own_records(data_directories[3])
    choose_file(page, PRIVATE_ROWS + "Otis\t48.5\n")
    expect(page.get_by_label("Private columns")).to_have_value("")


def test_preview_cannot_publish_the_upload_of_another_tab(page, data_directories):
    directory = data_directories[4]
    for tab, species in [(page, "Ardea"), (page.context.new_page(), "Otis")]:
        open_page(tab, directory)
        choose_file(tab, f"species,count\n{species},1\n")
        expect(preview_file(tab)).to_contain_text(species)
    page.get_by_role("button", name="Publish").click()
    expect(page.locator("#import-result")).to_contain_text("was replaced")
    assert get_status(directory)["store"]["own_record_count"] == 0


def test_error_reveals_the_option_that_resolves_it(page, data_directories):
    open_page(page, data_directories[4])
    choose_file(page, "species,date\nArdea,01/02/2024\n")
    page.get_by_label("Timestamp column").fill("date")
    expect(preview_file(page)).to_contain_text("ambiguous")
    page.get_by_label("Date order").select_option("day-first")
    expect(preview_file(page)).to_contain_text("1 row: 1 new")


def test_form_has_every_option_of_the_command(page, data_directories):
    open_page(page, data_directories[0])
    usage = run_lumen(data_directories[0], "import", "-h").partition("Global options")[0]
    flags = {line.split()[0] for line in usage.splitlines() if line.strip().startswith("--")}
    names = [control.get_attribute("name") for control in page.locator("form [name]").all()]
    assert {"--" + name.replace("_", "-") for name in names} == flags - {"--dry-run"}
