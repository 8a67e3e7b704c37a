"""No part of the page shows a withdrawn record as public or saved."""

import pytest
from playwright.sync_api import expect

from import_page import (
    choose_file,
    get_publish_button,
    prepare_publication,
    preview_file,
    write_file,
)
from peers import open_page, run_cluster_command, run_lumen, start_cluster

ROWS = "species,date,seen\nArdea,2024-05-01,2023-01-01\nOtis,2024-05-02,2023-01-02\n"
# The next withdrawal request waits for `window.releaseRequest()`.
HOLD_WITHDRAWAL = """() => {
    const fetchResponse = window.fetch;
    const release = new Promise((resolve) => (window.releaseRequest = resolve));
    window.fetch = (path, options) =>
        (path === "/v1/withdrawals" ? release : Promise.resolve())
            .then(() => fetchResponse(path, options));
}"""


def look_up_record(page, record_id):
    page.get_by_label("Record ID").fill(record_id)
    page.get_by_label("Record ID").press("Enter")
    return page.locator("#lookup-result")


def find_records(page, text):
    page.get_by_label("Words in the record").fill(text)
    page.get_by_label("Words in the record").press("Enter")
    return page.locator("#record-search-result")


def put_record(directory, payload, *arguments):
    return run_lumen(directory, "put", *arguments, input=payload, check=False)


def withdraw_records(directory, *arguments):
    run_lumen(directory, "withdraw", "--yes", *arguments, check=False)


def test_withdrawal_is_found_without_a_quorum(page, quorum):
    record_id = put_record(quorum[0], b"nest")
    withdraw_records(quorum[0], record_id)
    run_lumen(quorum[0], "pause")
    open_page(page, quorum[0])

    expect(look_up_record(page, record_id)).to_contain_text("This record was withdrawn")


@pytest.mark.parametrize(("peer_count", "status"), [(1, "pending"), (4, "saved")])
def test_open_record_follows_its_withdrawal(page, tmp_path, peer_count, status):
    with start_cluster(tmp_path / "cluster", peer_count) as [directory, *_]:
        timeout_ms = 1 if status == "pending" else 60_000
        record_id = put_record(directory, b"nest", f"--timeout-ms={timeout_ms}")
        open_page(page, directory)
        result = look_up_record(page, record_id)
        expect(result).to_contain_text(f"{status}: ")

        withdraw_records(directory, record_id)

        expect(result).to_contain_text("This record was withdrawn")
        expect(result).not_to_contain_text("nest")


def test_counts_and_lists_follow_a_withdrawal(page, quorum, tmp_path):
    run_lumen(quorum[0], "import", write_file(tmp_path / "birds.csv", ROWS))
    open_page(page, quorum[0])
    page.get_by_role("button", name="List", exact=True).click()
    dataset_count = page.locator("#datasets td").nth(1)
    expect(dataset_count).to_have_text("2")
    page.get_by_role("button", name="Search").click()
    expect(page.locator("#author-records")).to_contain_text("Found 2 records")
    matches = find_records(page, "otis")
    expect(matches).to_contain_text("Found 1 record.")

    withdraw_records(quorum[0], matches.get_by_role("button").get_attribute("title"))

    expect(matches).to_have_text("Found 0 records.")
    expect(dataset_count).to_have_text("1")
    expect(page.get_by_text("withdrawn records since this search")).to_be_visible()


def test_totals_and_recent_records_name_withdrawals(page, quorum):
    withdraw_records(quorum[0], put_record(quorum[0], b"nest"))
    put_record(quorum[0], b"heron")
    open_page(page, quorum[0])

    expect(page.locator("#record-detail")).to_have_text(
        "2 written here, counting withdrawals; 1 withdrawn"
    )
    expect(page.locator("#own-records .state")).to_have_text(["saved", "withdrawal saved"])
    expect(page.locator("#own-records .saved")).to_have_count(1)


def test_notice_of_a_pending_withdrawal_follows_its_save(page, quorum):
    record_id = put_record(quorum[0], b"nest")
    run_cluster_command(quorum[3], "stop")
    open_page(page, quorum[0])
    look_up_record(page, record_id).get_by_role("button", name="Withdraw…").click()
    page.get_by_role("button", name="Withdraw 1 record").click()
    notice = page.locator("#record-withdrawal")
    expect(notice).to_contain_text("still pending")

    run_cluster_command(quorum[3], "start")

    expect(notice).to_have_text("1 record withdrawn.")


def test_late_count_is_not_offered_below_another_record(page, quorum):
    first_id, second_id = (put_record(quorum[0], payload) for payload in (b"nest", b"heron"))
    open_page(page, quorum[0])
    page.evaluate(HOLD_WITHDRAWAL)
    look_up_record(page, first_id).get_by_role("button", name="Withdraw…").click()
    expect(look_up_record(page, second_id)).to_contain_text("heron")

    with page.expect_response("**/v1/withdrawals"):
        page.evaluate("() => window.releaseRequest()")
    page.wait_for_timeout(1000)

    assert page.locator("#record-withdrawal").inner_text() == ""


def test_recent_imports_name_the_withdrawals(page, quorum, tmp_path):
    path = write_file(tmp_path / "birds.csv", ROWS)
    run_lumen(quorum[0], "import", path)
    run_lumen(quorum[0], "import", write_file(path, ROWS.split("Otis")[0]), "--replace", "--yes")
    open_page(page, quorum[0])
    latest_entry = page.locator("#import-log li").first
    expect(latest_entry).to_contain_text("1 record withdrawn.")
    assert "1 withdrawn" in run_lumen(quorum[0], "imports")

    withdraw_records(quorum[0], "--dataset=birds")

    expect(latest_entry).to_contain_text("Withdrawal of the dataset “birds”")
    expect(latest_entry).to_contain_text("1 record withdrawn.")


def test_upload_that_a_withdrawal_deleted_names_that_cause(page, quorum, tmp_path):
    record_id = put_record(quorum[0], b"nest")
    open_page(page, quorum[0])
    result = prepare_publication(page, write_file(tmp_path / "birds.csv", ROWS))
    withdraw_records(quorum[0], record_id)

    get_publish_button(page).click()

    expect(result).to_contain_text("a withdrawal has deleted")
    expect(result).not_to_contain_text("expired")


def test_withdrawn_row_is_asked_about_after_a_change_of_columns(page, quorum, tmp_path):
    path = write_file(tmp_path / "birds.csv", ROWS)
    run_lumen(quorum[0], "import", path)
    open_page(page, quorum[0])
    record_id = find_records(page, "otis").get_by_role("button").get_attribute("title")
    withdraw_records(quorum[0], record_id)
    choose_file(page, path)
    page.get_by_text("More options").click()
    page.get_by_label("Drop columns").fill("seen")
    page.get_by_label("Replace", exact=True).select_option("true")

    expect(preview_file(page)).to_contain_text("ou have withdrawn")
    expect(get_publish_button(page)).to_be_hidden()


def test_pending_count_of_an_import_is_explained(page, tmp_path):
    """The second import adds one row to two that are pending."""
    with start_cluster(tmp_path / "cluster", 1) as [directory]:
        for rows in (ROWS, f"{ROWS}Pica,2024-05-03,2023-01-03\n"):
            run_lumen(directory, "import", write_file(tmp_path / "birds.csv", rows), check=False)
        open_page(page, directory)

        expect(page.locator("#import-log li").first).to_contain_text(
            "1 record published. Counting earlier rows and withdrawals, up to 3 are pending"
        )


def test_preview_says_that_published_timestamps_stay(page, quorum, tmp_path):
    path = write_file(tmp_path / "birds.csv", ROWS)
    run_lumen(quorum[0], "import", path, "--timestamp-column=seen")
    open_page(page, quorum[0])
    choose_file(page, path)
    page.get_by_label("Timestamp column").fill("date")

    expect(preview_file(page)).to_contain_text("already published keep their timestamps")


def test_search_finds_nested_text_with_escapes(page, quorum):
    put_record(quorum[0], rb'{"properties": {"locality": "Li\u00e8ge"}}')
    open_page(page, quorum[0])

    expect(find_records(page, "Liège")).to_contain_text("Found 1 record.")


def test_withdraw_button_of_a_long_dataset_name_fits_a_phone(page, quorum, tmp_path):
    run_lumen(quorum[0], "import", write_file(tmp_path / f"{'n' * 90}.csv", ROWS))
    page.set_viewport_size({"width": 375, "height": 700})
    open_page(page, quorum[0])

    page.get_by_role("button", name="List", exact=True).click()

    box = page.locator("#datasets").get_by_role("button").bounding_box()
    assert box["x"] + box["width"] <= 375


def test_refused_records_of_a_backup_are_not_counted_as_saved(page, quorum, tmp_path):
    record_id = put_record(quorum[0], b"nest")
    put_record(quorum[0], b"heron")
    run_lumen(quorum[0], "export", "--format=records", "--output", tmp_path / "backup")
    withdraw_records(quorum[0], record_id)

    run_lumen(quorum[1], "import", "--format=records", tmp_path / "backup")

    assert "1 new rows, 0 already published, 1 refused" in run_lumen(quorum[1], "imports")
    open_page(page, quorum[1])
    expect(page.locator("#import-log")).to_contain_text("1 record saved. 1 record refused")
