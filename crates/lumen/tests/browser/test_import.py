"""File import with a preview."""

import json
import re
import subprocess

from playwright.sync_api import expect

from import_page import (
    choose_file,
    get_publish_button,
    prepare_publication,
    preview_file,
    write_file,
)
from peers import BINARY, MARKUP, get_status, open_page, run_lumen

PRIVATE_ROWS = f"species\tprivate_latitude\nArdea\t51.123456\n{MARKUP}\t\n"


def export_own_records(data_directory):
    return run_lumen(data_directory, "export", "--author", get_status(data_directory)["author"])


def test_private_columns_need_a_choice_and_publication_needs_a_preview(
    page, data_directories, tmp_path
):
    directory = data_directories[2]
    open_page(page, directory)
    publish_button = get_publish_button(page)
    choose_file(page, write_file(tmp_path / "rows.csv", PRIVATE_ROWS))
    expect(preview_file(page)).to_contain_text("private_latitude")
    expect(publish_button).to_have_count(0)

    page.get_by_label("Private columns").select_option("drop")
    result = preview_file(page)
    expect(result.locator("td:nth-child(n+3)")).to_have_text(["Ardea", MARKUP])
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

    choose_file(page, write_file(tmp_path / "next.csv", "species,private_latitude\nOtis,48.5\n"))
    expect(preview_file(page)).to_contain_text("Choose an answer")


def test_changed_input_withdraws_the_preview(page, data_directories, tmp_path):
    open_page(page, data_directories[3])
    publish_button = get_publish_button(page)
    choose_file(page, write_file(tmp_path / "rows.csv", PRIVATE_ROWS))
    page.get_by_label("Private columns").select_option("include")
    expect(preview_file(page)).to_contain_text("including the private data")
    page.get_by_label("Private columns").select_option("drop")
    expect(publish_button).to_have_count(0)

    page.get_by_label("Private columns").select_option("include")
    result = preview_file(page)
    publish_button.click()
    expect(result).to_have_text("2 records saved.")
    assert "51.123456" in export_own_records(data_directories[3])
    choose_file(page, write_file(tmp_path / "next.csv", PRIVATE_ROWS + "Otis\t48.5\n"))
    expect(page.get_by_label("Private columns")).to_have_value("")
    expect(result).to_contain_text("are cleared: Private columns")


def test_preview_cannot_publish_the_upload_of_another_tab(page, data_directories, tmp_path):
    directory = data_directories[4]
    for tab, species in [(page, "Ardea"), (page.context.new_page(), "Otis")]:
        tab.bring_to_front()
        open_page(tab, directory)
        choose_file(tab, write_file(tmp_path / "rows.csv", f"species,count\n{species},1\n"))
        expect(preview_file(tab)).to_contain_text(species)
    page.bring_to_front()
    get_publish_button(page).click()
    expect(page.locator("#import-result")).to_contain_text("was replaced")
    assert get_status(directory)["store"]["own_record_count"] == 0


def test_choice_of_a_question_sets_its_option(page, data_directories, tmp_path):
    open_page(page, data_directories[4])
    choose_file(page, write_file(tmp_path / "rows.csv", "species,date\nArdea,01/02/2024\n"))
    page.get_by_label("Timestamp column").fill("date")
    expect(preview_file(page)).to_contain_text("ambiguous")
    page.locator("#import-result").get_by_role("button").first.click()
    expect(page.locator("#import-result")).to_contain_text("2024-02-01T00:00:00Z")
    expect(page.get_by_label("Date order")).to_be_visible()
    expect(page.get_by_label("Date order")).to_have_value("day-first")


def test_cell_that_resembles_a_flag_stays_text(page, data_directories, tmp_path):
    open_page(page, data_directories[4])
    choose_file(page, write_file(tmp_path / "rows.csv", "species,date\nArdea,`--source`\n"))
    page.get_by_label("Timestamp column").fill("date")
    expect(preview_file(page)).to_contain_text('"`--source`"')


def test_options_stay_or_are_refused(page, data_directories, tmp_path):
    open_page(page, data_directories[4])
    page.get_by_text("More options").click()
    page.get_by_label("Date order").select_option("month-first")
    page.get_by_label("Skip lines").fill("2, 3")
    rows = "species,date\nArdea,01/01/2024\nOtis,01/01/2024\nPica,01/02/2024\n"
    choose_file(page, write_file(tmp_path / "rows.csv", rows))
    result = preview_file(page)
    expect(result.locator(".error")).to_contain_text("“Timestamp column”")
    expect(get_publish_button(page)).to_have_count(0)

    page.get_by_label("Timestamp column").fill("date")
    expected = ["line 4", "2024-01-02T00:00:00Z", "Pica", "01/02/2024"]
    expect(preview_file(page).locator("td")).to_have_text(expected)


def test_equal_rows_in_another_file_raise_the_question(page, quorum, tmp_path):
    rows = "species,count\nArdea,1\nOtis,2\n"
    open_page(page, quorum[0])
    result = prepare_publication(page, write_file(tmp_path / "monday.csv", rows))
    get_publish_button(page).click()
    expect(result).to_have_text("2 records saved.")

    path = write_file(tmp_path / "tuesday.csv", rows + "Pica,3\n")
    command = [BINARY, "--data-dir", quorum[0], "import", "--dry-run", path]
    question = subprocess.run(command, capture_output=True, text=True).stderr
    labels = re.findall(r"^  (.*): pass --", question, re.MULTILINE)
    assert len(labels) >= 2, question
    choose_file(page, path)
    expect(preview_file(page).get_by_role("button")).to_contain_text(labels)
    expect(get_publish_button(page)).to_have_count(0)


def test_form_has_every_option_of_the_command(page, data_directories):
    open_page(page, data_directories[0])
    usage = run_lumen(data_directories[0], "import", "-h").partition("Global options")[0]
    flags = {line.split()[0] for line in usage.splitlines() if line.strip().startswith("--")}
    names = [control.get_attribute("name") for control in page.locator("form [name]").all()]
    assert {"--" + name.replace("_", "-") for name in names} == flags - {"--dry-run"}
