"""New observations that an import skips as published, without a question."""

import pytest

from expected_failures import expect_failure
from importer import SKIP_SIMILAR, Importer


@expect_failure("the comparison takes the two dates for spellings of one")
@pytest.mark.parametrize(
    ("published_date", "new_date", "control_date"),
    [
        pytest.param("2024-03-04", "03/04/2024", "05/04/2024", id="transposed_day_and_month"),
        pytest.param("1924-04-14", "14/04/2024", "14/04/2023", id="century"),
        pytest.param(
            "2024-04-14 06:30:10", "14/04/2024 06:30:50", "14/04/2024 06:31:50", id="second"
        ),
    ],
)
def test_row_with_another_date_is_not_similar(
    importer: Importer, is_control: bool, published_date: str, new_date: str, control_date: str
) -> None:
    """A spreadsheet has respelled the file's published row, so it needs `--similar-rows skip`."""
    header = "species,site,date,count\n"
    importer.publish_file(f"{header}Parus major,Garden,{published_date},2\n", file_name="earlier")
    importer.publish_file(f"{header}Sitta europaea,Garden,2024-04-01,1\n")

    importer.publish_file(
        f"{header}Sitta europaea,Garden,01/04/2024,1\nPica pica,Garden,13/04/2024,1\n"
        f"Parus major,Garden,{control_date if is_control else new_date},2\n",
        SKIP_SIMILAR,
        "--timestamp-column=date",
        "--date-order=day-first",
    )

    assert importer.count_records() == 4


@expect_failure("the file is taken for a repeat of the earlier one")
@pytest.mark.parametrize("second_name", ["2024-05-13.csv", "list.csv"])
def test_separate_file_with_equal_rows_is_not_a_repeat(
    importer: Importer, is_control: bool, second_name: str
) -> None:
    """The next count, at another path or the same, has the 3 undated rows again and one more."""
    start = "early" if is_control else "08:00"
    content = "point,start,species\n" + "".join(
        f"P1,{start},{species}\n" for species in ("Parus major", "Pica pica", "Turdus merula")
    )
    importer.publish_file(content, file_name="first.csv" if is_control else "list.csv")

    exit_code = importer.try_import(f"{content}P1,{start},Bubo bubo\n", file_name=second_name)

    assert (exit_code, importer.count_records()) in [(1, 3), (0, 7)]


@expect_failure("the answer for the own rows also skips another observer's equal row")
def test_row_added_to_a_file_with_a_source_is_published(
    importer: Importer, is_control: bool
) -> None:
    """Bob's file gains 2 rows, one equal to Ann's, and is imported without its `--source`."""
    header = "species,site,date,count\n"
    rows = [f"Parus major,Site {index},2024-05-01,1\n" for index in range(5)]
    importer.publish_file(header + rows[0] + rows[1], file_name="ann.csv")
    content = header + rows[0] + rows[2]
    importer.publish_file(content, "--source=Bob", file_name="bob.csv")

    content += rows[3] + rows[4 if is_control else 1]
    exit_code = importer.try_import(content, SKIP_SIMILAR, file_name="bob.csv")

    assert (exit_code, importer.count_records()) in [(1, 4), (0, 6)]
