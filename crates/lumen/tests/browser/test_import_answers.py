"""An answer applies only to the content for which it was given."""

import json
import zipfile

import pytest
from playwright.sync_api import expect

from import_page import (
    choose_file,
    get_publish_button,
    prepare_publication,
    preview_file,
    write_file,
)
from peers import open_page, run_lumen

ROWS = "species,count\nArdea,1\nOtis,2\nPica,3\n"
PRIVATE_ROWS = "species,private_latitude\nArdea,51.1\n"


@pytest.fixture
def result(page, data_directories):
    open_page(page, data_directories[1])
    return page.locator("#import-result")


def press_button(result, name):
    result.get_by_role("button", name=name).click()


def choose_file_natively(page, path):
    """Fires only the browser's own events: Chromium fires `cancel` for an unchanged path."""
    if page.context.browser.browser_type.name != "chromium":
        choose_file(page, path)
        return
    expect(page.get_by_label("Private rows")).to_be_visible()
    session = page.context.new_cdp_session(page)
    expression = "document.getElementById('import-file')"
    object_id = session.send("Runtime.evaluate", {"expression": expression})["result"]["objectId"]
    session.send("DOM.setFileInputFiles", {"objectId": object_id, "files": [str(path)]})


def write_workbook(path, sheets):
    """`sheets` maps each name to lines of comma-separated cells."""
    types = "http://schemas.openxmlformats.org/officeDocument/2006/relationships"
    entries = relationships = ""
    with zipfile.ZipFile(path, "w") as archive:
        for index, (name, table) in enumerate(sheets.items()):
            entries += f'<sheet name="{name}" sheetId="{index}" r:id="r{index}"/>'
            relationships += (
                f'<Relationship Id="r{index}" Type="{types}/worksheet" '
                f'Target="worksheets/s{index}.xml"/>'
            )
            format_cell = '<c t="inlineStr"><is><t>{}</t></is></c>'.format
            rows = "".join(
                f"<row>{''.join(map(format_cell, line.split(',')))}</row>"
                for line in table.splitlines()
            )
            content = f"<worksheet><sheetData>{rows}</sheetData></worksheet>"
            archive.writestr(f"xl/worksheets/s{index}.xml", content)
        content = f'<workbook xmlns:r="{types}"><sheets>{entries}</sheets></workbook>'
        archive.writestr("xl/workbook.xml", content)
        root = f'<Relationship Id="r" Type="{types}/officeDocument" Target="xl/workbook.xml"/>'
        for name, content in [("_rels/.rels", root), ("xl/_rels/workbook.xml.rels", relationships)]:
            archive.writestr(name, f"<Relationships>{content}</Relationships>")
    return path


def test_unmatched_dropped_column_leaves_the_others_dropped(page, result, tmp_path):
    page.get_by_text("More options").click()
    page.get_by_label("Drop columns").fill("observer, remarks, lat, lon")
    content = 'species,observer,"lat, lon"\nArdea,Ann,51 N 4 E\n'
    choose_file(page, write_file(tmp_path / "rows.csv", content))
    expect(preview_file(page)).to_contain_text("no such column")
    result.get_by_role("button").last.click()
    expect(result.locator("td:nth-child(n+3)")).to_have_text(["Ardea"])


def test_edited_file_at_the_same_path_loses_its_preview_and_answers(page, result, tmp_path):
    path = write_file(tmp_path / "rows.csv", ROWS + "Total,6\n")
    choose_file_natively(page, path)
    press_button(preview_file(page), "Omit these rows")
    expect(get_publish_button(page)).to_be_visible()
    page.locator("#import-file").dispatch_event("cancel")
    expect(get_publish_button(page)).to_be_visible()

    choose_file_natively(page, write_file(path, ROWS + "Bubo,4\nTotal,10\n"))
    expect(result).to_contain_text("are cleared: Skip lines")
    expect(get_publish_button(page)).to_have_count(0)
    expect(preview_file(page)).to_contain_text("line 6: the row looks like a total")


@pytest.mark.parametrize("last_rows", ["Sitta,6\n", "Sitta,6\nBubo,70\n"])
def test_file_that_is_edited_after_its_selection_loses_its_answers(
    page, result, tmp_path, last_rows
):
    path = write_file(tmp_path / "rows.csv", ROWS + "Total,6\n")
    choose_file_natively(page, path)
    press_button(preview_file(page), "Omit these rows")
    expect(get_publish_button(page)).to_be_visible()
    write_file(path, ROWS + last_rows)
    preview_file(page)
    if page.context.browser.browser_type.name == "chromium" or len(last_rows) != len("Total,6\n"):
        expect(result).to_contain_text("Choose it again")
    else:
        expect(result).to_contain_text("are cleared: Skip lines")
        expect(result).to_contain_text("4 rows: 4 new")


def test_answers_for_a_replaced_upload_are_cleared(page, result, data_directories, tmp_path):
    choose_file(page, write_file(tmp_path / "first.csv", PRIVATE_ROWS))
    press_button(preview_file(page), "Publish the private values too")
    expect(get_publish_button(page)).to_be_visible()
    other_tab = page.context.new_page()
    open_page(other_tab, data_directories[1])
    prepare_publication(other_tab, write_file(tmp_path / "other.csv", ROWS))
    page.bring_to_front()
    get_publish_button(page).click()
    expect(result).to_contain_text("was replaced")
    choose_file(page, write_file(tmp_path / "second.csv", PRIVATE_ROWS + "Otis,48.5\n"))
    expect(preview_file(page)).to_contain_text("Choose an answer")


@pytest.mark.parametrize(
    ("content", "expected"),
    [
        (PRIVATE_ROWS, "include"),
        (PRIVATE_ROWS + "Otis,48.5\n", ""),
        (PRIVATE_ROWS.replace("51.1", "48.5"), ""),
    ],
    ids=["unchanged", "extended", "same_size"],
)
def test_options_of_a_continued_import_need_its_file(page, quorum, tmp_path, content, expected):
    path = write_file(tmp_path / "rows.csv", PRIVATE_ROWS)
    run_lumen(quorum[0], "import", path, "--private-columns=include")
    [entry] = json.loads(run_lumen(quorum[0], "imports", "--json"))["imports"]
    # The author of this peer has published none of the rows.
    open_page(page, quorum[1])
    expect(page.get_by_label("Private columns")).to_be_visible()
    page.locator("#import-form").evaluate(
        "(form, detail) => form.dispatchEvent(new CustomEvent('continue-import', { detail }))",
        entry,
    )
    choose_file(page, write_file(path, content))
    expect(preview_file(page)).to_contain_text("private_latitude")
    expect(page.get_by_label("Private columns")).to_have_value(expected)


def test_date_order_is_asked_for_each_file(page, result, tmp_path):
    page.get_by_label("Timestamp column").fill("date")
    choose_file(page, write_file(tmp_path / "first.csv", "species,date\nArdea,01/02/2024\n"))
    press_button(preview_file(page), "The day is first")
    expect(get_publish_button(page)).to_be_visible()
    choose_file(page, write_file(tmp_path / "second.csv", "species,date\nOtis,04/03/2024\n"))
    expect(preview_file(page)).to_contain_text("ambiguous")


def test_answers_for_one_sheet_are_cleared_for_the_next(page, result, tmp_path):
    sheets = {"Birds": ROWS + "Total,6\n", "Moths": ROWS + "Noctua,4\n"}
    choose_file(page, write_workbook(tmp_path / "book.xlsx", sheets))
    press_button(preview_file(page), 'Import "Birds"')
    press_button(result, "Omit these rows")
    expect(result).to_contain_text("3 rows: 3 new")
    page.get_by_label("Table", exact=True).fill("Moths")
    expect(preview_file(page)).to_contain_text("4 rows: 4 new")
    expect(result).to_contain_text("are cleared: Skip lines")


def test_answers_for_one_table_of_a_text_file_are_cleared_for_the_next(page, result, tmp_path):
    table = "species,site,count,notes\nArdea,Ghent,1,\nPica,Ghent,2,private\nOtis,Ghent,3,\n"
    choose_file(page, write_file(tmp_path / "rows.csv", f"{table}\n{table}"))
    page.get_by_text("More options").click()
    page.get_by_label("Last line").fill("4")
    press_button(preview_file(page), "Publish the private rows too")
    expect(get_publish_button(page)).to_be_visible()
    page.get_by_label("Last line").fill("")
    page.get_by_label("Header line").fill("6")
    expect(preview_file(page)).to_contain_text("Choose an answer")
    expect(result).to_contain_text("are cleared: Private rows")


def test_sheet_name_keeps_its_whitespace(page, result, tmp_path):
    choose_file(page, write_workbook(tmp_path / "book.xlsx", {"Birds ": ROWS, "Moths": ROWS}))
    press_button(preview_file(page), 'Import "Birds "')
    expect(result).to_contain_text("3 rows: 3 new")


@pytest.mark.parametrize(("label", "value"), [("Last line", "4"), ("Header line", "1")])
def test_skipped_lines_outlast_a_change_of_the_line_range(page, result, tmp_path, label, value):
    choose_file(page, write_file(tmp_path / "rows.csv", ROWS + "Bubo,4\n"))
    page.get_by_text("More options").click()
    page.get_by_label("Skip lines").fill("3")
    expect(preview_file(page)).to_contain_text("3 rows: 3 new")
    page.get_by_label(label).fill(value)
    expect(preview_file(page)).to_contain_text("Pica")
    expect(result).not_to_contain_text("Otis")


def test_import_without_new_rows_remembers_a_skipped_row(page, result, tmp_path):
    rows = "species,count\nRallus,1\nCrex,2\n"
    prepare_publication(page, write_file(tmp_path / "1" / "rails.csv", rows))
    get_publish_button(page).click()
    expect(result).to_contain_text("saved")

    rows += "Porzana,4\n"
    choose_file(page, write_file(tmp_path / "2" / "rails.csv", rows))
    page.get_by_text("More options").click()
    page.get_by_label("Skip lines").fill("4")
    preview_file(page)
    press_button(result, "Remember this file")
    expect(result.locator("#import-outcome")).to_be_visible()

    choose_file(page, write_file(tmp_path / "3" / "rails.csv", rows + "Fulica,9\n"))
    expect(preview_file(page)).to_contain_text("1 new, 2 already published")
