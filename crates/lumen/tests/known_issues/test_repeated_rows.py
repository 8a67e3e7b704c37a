"""Rows of a changed file that an import publishes twice, without a question."""

import datetime
import io
import json
from typing import Any

import openpyxl
import pytest

from expected_failures import expect_failure
from importer import SKIP_SIMILAR, Importer, format_csv

pytestmark = expect_failure("the published rows are not recognized")

DATE = datetime.date(2024, 5, 17)
# A value, then a number format with the text that LibreOffice saves as CSV, then the control's.
FORMATTED_CELLS = {
    "percentage": (0.25, ("0.00%", "25.00%"), ("0.000", "0.250")),
    "rounded_thousands": (1234.6, ("#,##0", "1,235"), ("0", "1235")),
    "two_digit_year": (DATE, ("d mmm yy", "17 May 24"), ("d-mmm-yy", "17-May-24")),
    "local_month": (DATE, ("[$-413]d mmmm yyyy", "17 mei 2024"), ("d mmmm yyyy", "17 May 2024")),
    "compact_date": (DATE, ("yyyymmdd", "20240517"), ("yyyy/mm/dd", "2024/05/17")),
    "time_with_period": (datetime.time(6, 30), ("hh.mm", "06.30"), ("h:mm", "6:30")),
    "minutes_and_seconds": (datetime.time(0, 2, 30), ("mm:ss", "02:30"), ("h:mm:ss", "0:02:30")),
    "long_duration": (25.5 / 24, ("[h]:mm:ss", "25:30:00"), ("[h]:mm", "25:30")),
    "unit_suffix": (51.25, ('0.00"°"', "51.25°"), ("0.000", "51.250")),
}
# The values of one column: as published, in the changed file, and in the control's.
CHANGED_COLUMNS = {
    "significant_digits": (
        ["9.987654321987", "10.123456789012", "10.223456789012"],
        ["9.987654322", "10.12345679", "10.22345679"],
        ["9.98765432", "10.12345679", "10.22345679"],
    ),
    "rounded_beside_a_new_row": (
        ["51.123456", "51.223456"],
        ["51.12", "51.22", "51.423456"],
        ["51.12", "51.22", "51.42"],
    ),
    "ties_rounded_to_even": (["0.125", "0.625"], ["0.12", "0.62"], ["0.13", "0.63"]),
    "long_identifier": (["123456789012345678"], ["123456789012346000"], ["123456789012345678"]),
    "cleared_in_some_rows": (["Bo Maes"] * 3, ["Bo Maes", "", ""], [""] * 3),
}


def create_rows(values: list[Any], column_name: str = "value") -> list[list[Any]]:
    rows = [["Poa annua", "Ghent", "2024-05-01", index + 1] for index in range(len(values))]
    header = ["species", "site", "date", "plot", column_name]
    return [header, *([*row, value] for row, value in zip(rows, values, strict=True))]


@pytest.mark.parametrize("case", FORMATTED_CELLS)
def test_workbook_saved_as_csv_is_similar(importer: Importer, is_control: bool, case: str) -> None:
    """The CSV file has each cell as its number format displays it."""
    value, trigger, control = FORMATTED_CELLS[case]
    number_format, text = control if is_control else trigger
    workbook, output = openpyxl.Workbook(), io.BytesIO()
    for row in create_rows([value] * 3):
        workbook.active.append(row)
    for cell in workbook.active["E"][1:]:
        cell.number_format = number_format
    workbook.save(output)
    importer.publish_file(output.getvalue())

    importer.try_import(format_csv(create_rows([text] * 3)), SKIP_SIMILAR)

    assert importer.count_records() == 3


@pytest.mark.parametrize("case", CHANGED_COLUMNS)
def test_rounded_or_cleared_values_are_similar(
    importer: Importer, is_control: bool, case: str
) -> None:
    """One of 5 columns changes, and the import has `--similar-rows skip`."""
    published_values, trigger, control = CHANGED_COLUMNS[case]
    values = control if is_control else trigger
    importer.publish_file(format_csv(create_rows(published_values)))

    importer.try_import(format_csv(create_rows(values)), SKIP_SIMILAR)

    assert importer.count_records() == len(values)


def test_spelling_of_a_private_column_name_is_ignored(importer: Importer, is_control: bool) -> None:
    """Only the case and punctuation of one name change."""
    names = ("TEAMNAME", "Team name") if is_control else ("CONTACTNAME", "Contact name")
    first_file, second_file = (format_csv(create_rows(["Bo Maes"] * 5, name)) for name in names)
    importer.publish_file(first_file)

    importer.try_import(second_file, "--private-columns=include")

    assert importer.count_records() == 5


def test_repeated_import_with_an_added_column_publishes_nothing(
    importer: Importer, is_control: bool
) -> None:
    """A file gains a column and 10 rows, and the same command then runs twice."""
    row_count = 100 if is_control else 110
    rows = create_rows(["sunny"] * row_count, "weather")
    importer.publish_file(format_csv(row[:-1] for row in rows[:101]))
    importer.publish_file(format_csv(rows), SKIP_SIMILAR)

    importer.try_import(format_csv(rows), SKIP_SIMILAR)

    assert importer.count_records() == row_count


def test_added_column_that_another_file_has_is_similar(
    importer: Importer, is_control: bool
) -> None:
    """The author has published other rows with the column that the file gains."""
    header, *rows = create_rows(["sunny"] * 110, "weather")
    other_rows = (row[:-1] if is_control else row for row in [header, *rows[100:]])
    importer.publish_file(format_csv(other_rows), file_name="other")
    importer.publish_file(format_csv(row[:-1] for row in [header, *rows[:100]]))

    importer.try_import(format_csv([header, *rows[:100]]))

    assert importer.count_records() == 110


def test_sparse_rows_with_added_columns_are_similar(importer: Importer, is_control: bool) -> None:
    """2 columns are added to 12, of which 9 are blank."""
    header = "species,site,value," + ",".join(f"trait_{letter}" for letter in "abcdefghi")
    row = "Pica pica,Ghent,2" + (",7" if is_control else ",") * 9
    importer.publish_file(f"{header}\n{row}\n")

    importer.try_import(f"{header},lat,lon\n{row},51.05,3.72\n", SKIP_SIMILAR)

    assert importer.count_records() == 1


def test_unchanged_file_without_its_drop_columns_option_is_a_repeat(
    importer: Importer, is_control: bool
) -> None:
    """The second import would also publish the coordinates that the first one dropped."""
    content = "species,date,lon,lat\nAglais io,2024-05-01,3.72,51.05\n"
    importer.publish_file(content, "--drop-columns", "lon" if is_control else "lon,lat")

    importer.try_import(content)

    assert importer.count_records() == 1


@pytest.mark.parametrize(
    ("added_members", "dump_options"),
    [
        pytest.param({}, {"sort_keys": True}, id="member_order"),
        pytest.param({}, {"ensure_ascii": False}, id="unicode_escapes"),
        pytest.param({"notes": None}, {}, id="added_null"),
        pytest.param({"weather": "sunny"}, {}, id="added_member"),
    ],
)
def test_rewritten_geojson_is_a_repeat(
    importer: Importer,
    is_control: bool,
    added_members: dict[str, Any],
    dump_options: dict[str, Any],
) -> None:
    """The change is in a nested object; the control has the same members in a flat one."""

    def format_document(properties: dict[str, Any], **options: Any) -> str:
        geometry = {"type": "Point", "coordinates": [5.57, 50.63]}
        feature = {"type": "Feature", "geometry": geometry, "properties": properties}
        features = [properties if is_control else feature]
        return json.dumps({"type": "FeatureCollection", "features": features}, **options)

    row = {"species": "Parus major", "site": "Liège", "date": "2024-05-01", "count": 1}
    importer.publish_file(format_document(row), "--table=features")

    importer.try_import(format_document(row | added_members, **dump_options), "--table=features")

    assert importer.count_records() == 1
