"""A confirmation covers the plan that was shown, and an answer covers one import."""

import json

import pytest
from playwright.sync_api import expect

from import_page import choose_file, get_publish_button, preview_file, write_file
from peers import get_status, open_page, run_cluster_command, run_lumen, suspend_peer

ROWS = "species,site,count\nArdea,Pond,1\nOtis,Field,2\n"
FURTHER_ROWS = "Pica,Wood,3\nBubo,Cliff,4\nSitta,Park,5\n"


def export_ids(data_directory):
    """The ID of each public record by its species."""
    rows = map(json.loads, run_lumen(data_directory, "export").splitlines())
    return {row["payload"]["species"]: row["id"] for row in rows}


def count_dataset_records(page):
    page.get_by_role("button", name="List", exact=True).click()
    page.locator("#datasets").get_by_role("button", name="Withdraw…").click()
    return page.locator("#dataset-withdrawal")


@pytest.fixture
def path(page, quorum, tmp_path):
    path = write_file(tmp_path / "birds.csv", ROWS)
    run_lumen(quorum[0], "import", path)
    open_page(page, quorum[0])
    return path


def test_withdrawal_of_a_grown_dataset_is_confirmed_again(page, quorum, path):
    panel = count_dataset_records(page)
    button = panel.get_by_role("button", name="Withdraw 2 records")
    expect(button).to_be_visible()
    run_lumen(quorum[0], "import", write_file(path, ROWS + FURTHER_ROWS))
    button.click()
    expect(panel).to_contain_text("nothing was withdrawn")
    assert len(export_ids(quorum[1])) == 5
    panel.get_by_role("button", name="Withdraw 5 records").click()
    expect(panel).to_contain_text("5 records withdrawn.")


def test_replacement_of_a_grown_dataset_is_previewed_again(page, quorum, path, tmp_path):
    edited_path = write_file(tmp_path / "edited/birds.csv", ROWS.replace("Ardea", "Egretta"))
    choose_file(page, edited_path)
    result = preview_file(page)
    result.get_by_role("button", name="Publish the corrections").click()
    expect(get_publish_button(page)).to_have_text("Publish 1 record and withdraw 1")
    run_lumen(quorum[0], "import", write_file(path, ROWS + FURTHER_ROWS))
    get_publish_button(page).click()
    expect(result).to_contain_text("nothing was published or withdrawn")
    expect(get_publish_button(page)).to_have_text("Publish 1 record and withdraw 4")
    assert set(export_ids(quorum[1])) == {"Ardea", "Otis", "Pica", "Bubo", "Sitta"}
    assert "unfinished_import" not in str(get_status(quorum[0])["problems"])
    get_publish_button(page).click()
    expect(result).to_contain_text("4 records withdrawn.")
    expect(page.get_by_label("Replace", exact=True)).to_have_value("")
    page.reload()
    expect(result).to_contain_text("4 records withdrawn.")
    expect(page.get_by_label("Replace", exact=True)).to_have_value("")


@pytest.mark.parametrize("is_published", [True, False])
def test_answer_about_withdrawn_rows_covers_no_later_withdrawal(page, quorum, path, is_published):
    run_lumen(quorum[0], "withdraw", export_ids(quorum[1])["Ardea"])
    choose_file(page, path)
    result = preview_file(page)
    result.get_by_role("button", name="Publish them").click()
    expect(get_publish_button(page)).to_be_visible()
    if is_published:
        get_publish_button(page).click()
        expect(result).to_contain_text("1 record saved.")
        expect(page.get_by_label("Forget", exact=True)).to_have_value("")
    run_lumen(quorum[0], "withdraw", export_ids(quorum[1])["Otis"])
    expect(preview_file(page)).to_contain_text("Choose an answer")
    expect(result).to_contain_text("line 3")


@pytest.mark.parametrize(
    ("content", "options"),
    [
        (ROWS.replace("Pond,1", "Pond,7"), {}),
        (ROWS, {"Source": "second visit"}),
        (ROWS, {"Drop columns": "site", "Replace": "true"}),
        ("species,site,count,sex\nArdea,Pond,1,f\nOtis,Field,2,\n", {"Add columns": "sex"}),
    ],
    ids=["edited", "source", "dropped_column", "added_column"],
)
def test_changed_form_of_a_withdrawn_row_causes_the_question(page, quorum, path, content, options):
    run_lumen(quorum[0], "withdraw", export_ids(quorum[1])["Ardea"])
    choose_file(page, write_file(path, content))
    page.get_by_text("More options").click()
    for label, value in options.items():
        control = page.get_by_label(label, exact=True)
        control.select_option(value) if label == "Replace" else control.fill(value)
    expect(preview_file(page)).to_contain_text("have withdrawn")
    expect(get_publish_button(page)).to_have_count(0)


def test_answer_covers_no_other_dataset(page, path):
    choose_file(page, write_file(path, ROWS.replace("Ardea", "Egretta")))
    result = preview_file(page)
    result.get_by_role("button", name="Publish the corrections").click()
    expect(get_publish_button(page)).to_be_visible()
    page.get_by_label("Dataset", exact=True).fill("moths")
    expect(result).to_contain_text("are cleared: Replace")


def test_interrupted_withdrawal_is_a_problem_until_it_is_continued(page, quorum, tmp_path):
    # More than the batches that a withdrawal has in flight, so that records remain.
    rows = "".join(f"Ardea,{index}\n" for index in range(45_000))
    run_lumen(quorum[0], "import", write_file(tmp_path / "birds.csv", "species,count\n" + rows))
    open_page(page, quorum[0])
    button = count_dataset_records(page).get_by_role("button", name="Withdraw 45,000 records")
    expect(button).to_be_visible()
    with suspend_peer(quorum[3]):
        button.click()
        expect(page.locator("#import-log")).to_contain_text("of 45,000 records are withdrawn")
        page.reload()
        expect(page.locator("#import-log")).to_contain_text("Running")
        run_cluster_command(quorum[0], "stop", "--kill")
    run_cluster_command(quorum[0], "start")
    assert 'withdrawal of the dataset "birds"' in run_lumen(quorum[0], "status")

    page.goto("about:blank")
    open_page(page, quorum[0])
    problems, panel = page.locator("#problems"), page.locator("#dataset-withdrawal")
    expect(problems).to_contain_text("The other records are still public")
    problems.get_by_role("button", name="Continue").click()
    panel.get_by_role("button", name="Withdraw").click()
    expect(panel).to_contain_text("records withdrawn.")
    expect(problems).not_to_contain_text("birds")
    assert export_ids(quorum[0]) == {}
