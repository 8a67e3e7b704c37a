"""Retractions, and what a listing reports beside its records."""

import datetime
import pickle

import httpx
import pytest
from conftest import run_lumen

from lumen_client import AuthorKey, Cursor, Filter, ListingReport, LumenError, WithdrawnError
from lumen_client.record import RETRACTION_VERSION, Record
from lumen_client.table import Page


@pytest.mark.parametrize("method", ["list_records", "read_table"])
def test_cursor_reports_each_withdrawal_once(writer, reader, tmp_path, method):
    key, cursor = AuthorKey.generate(), Cursor(tmp_path / "cursor")
    payloads = [b'{"date":"31.05.2024","n":1}', b'{"date":"31.05.2024","n":2}', b"{}"]
    old, new, undated = map(key.sign_record, payloads)
    may = Filter(ranges={"@date": (datetime.date(2024, 5, 1), "2024-05")})

    def list_changes():
        report = ListingReport()
        rows = getattr(reader, method)(author=key.author, filter=may, cursor=cursor, report=report)
        row_count = len(rows if method == "read_table" else list(rows))
        cursor.save()
        return row_count, report

    writer.write_records([old, undated])
    assert list_changes()[0] == 1
    retraction = key.sign_retraction(old, new)
    assert [result.status for result in writer.write_records([new, retraction])] == ["saved"] * 2
    assert list_changes() == (1, ListingReport({"@date": 1}, [retraction]))
    assert list_changes() == (0, ListingReport({"@date": 1}, []))
    with pytest.raises(WithdrawnError) as raised:
        writer.read_record(old.id)
    (found,) = pickle.loads(pickle.dumps(raised.value)).retractions
    assert (found.target, found.successor, found.author) == (old.id, new.id, key.author)
    assert writer.write_record(old).error.code == "withdrawn"
    with pytest.raises(LumenError, match="cannot withdraw"):
        AuthorKey.generate().sign_retraction(new)


@pytest.mark.parametrize("uses_command", [False, True])
def test_cursor_lists_a_record_that_follows_a_foreign_retraction(
    writer, reader, data_directories, tmp_path, uses_command
):
    record, cursor_path = AuthorKey.generate().sign_record(b"{}"), tmp_path / "cursor"
    target = bytes.fromhex(record.id)
    foreign = AuthorKey.generate()._sign_content(RETRACTION_VERSION, record.timestamp_us, target)

    def is_record_listed(output_name):
        if uses_command:
            path = tmp_path / output_name
            run_lumen(data_directories[1], "export", "--cursor", cursor_path, "--output", path)
            return record.id in path.read_text()
        cursor = Cursor(cursor_path)
        ids = [listed.id for listed in reader.list_records(cursor=cursor, report=ListingReport())]
        cursor.save()
        return record.id in ids

    assert writer.write_record(foreign).status == "saved"
    for form in [foreign, Record(b"\x82" + foreign.encoded[1:])]:
        assert reader.read_record(form.id) == form
    assert reader.read_record(record.id) is None
    assert not is_record_listed("first.jsonl")
    assert writer.write_record(record).status == "saved"
    assert is_record_listed("second.jsonl")
    assert not is_record_listed("third.jsonl")


def test_peer_withdraws_only_records_of_its_own_key(writer, reader, data_directories, tmp_path):
    (tmp_path / "payload").write_text("orchid")
    record_id = run_lumen(data_directories[0], "put", tmp_path / "payload").decode().strip()
    with pytest.raises(LumenError, match=r"invalid_request.*only that key"):
        reader.withdraw_records([record_id])
    assert writer.withdraw_records([record_id])["withdrawn_count"] == 1
    with pytest.raises(WithdrawnError):
        writer.read_record(record_id)


@pytest.mark.parametrize("next_method", ["list_records", "read_table", "command"])
@pytest.mark.parametrize("method", ["list_records", "read_table"])
@pytest.mark.parametrize("has_only_update_file", [False, True])
def test_cursor_reports_the_withdrawals_of_a_listing_that_was_not_saved(
    writer, data_directories, tmp_path, has_only_update_file, method, next_method
):
    key, path = AuthorKey.generate(), tmp_path / "cursor"
    withdrawn, kept = key.sign_record(b'{"n":1}'), key.sign_record(b'{"n":2}')
    writer.write_records([withdrawn, kept])
    interrupted = Cursor(path)
    list(getattr(writer, method)(author=key.author, cursor=interrupted))
    if has_only_update_file:
        interrupted.save()
        path.rename(tmp_path / "cursor.next")
    else:
        interrupted.close()
        with (tmp_path / "cursor.unsaved").open("ab") as file:
            file.write(b"torn")
    assert writer.write_record(key.sign_retraction(withdrawn)).status == "saved"

    def list_withdrawn_ids(name):
        if next_method == "command":
            options = ["--author", key.author, "--cursor", path, "--output", tmp_path / name]
            run_lumen(data_directories[0], "export", *options)
            lists = tmp_path.glob(f"{name}.withdrawn")
            return [line[:64] for it in lists for line in it.read_text().splitlines()[1:]]
        cursor, report = Cursor(path), ListingReport()
        list(getattr(writer, next_method)(author=key.author, cursor=cursor, report=report))
        cursor.save()
        return [retraction.target for retraction in report.retractions]

    assert list_withdrawn_ids("first.jsonl") == [withdrawn.id]
    assert not (tmp_path / "cursor.unsaved").exists()
    assert list_withdrawn_ids("second.jsonl") == []


def test_record_is_unconfirmed_without_a_quorum(writer):
    record = AuthorKey.generate().sign_record(b"heron")
    writer.write_record(record)
    assert writer.read_record(record.id).is_confirmed is True
    response = httpx.Response(200, content=record.encoded, headers={"lumen-confirmed": "false"})
    set_response(writer, response)
    found = writer.read_record(record.id)
    assert (found, found.is_confirmed) == (record, False)


def set_response(client, response):
    transport = httpx.MockTransport(lambda _: response)
    client._http = httpx.Client(base_url="http://127.0.0.1:1", transport=transport)


def test_invalid_and_unrelated_retractions_are_refused(writer, tmp_path, monkeypatch):
    key, cursor = AuthorKey.generate(), Cursor(tmp_path / "cursor")
    record, other = key.sign_record(b"{}"), key.sign_record(b"[]")
    writer.write_record(record)
    writer.read_table(author=key.author, cursor=cursor)
    cursor.save()
    writer.write_record(key.sign_retraction(record))
    parse_page = Page.__init__

    def parse_altered_page(page, content):
        parse_page(page, content)
        page.retractions = [{**fields, "successor": other.id} for fields in page.retractions]

    monkeypatch.setattr(Page, "__init__", parse_altered_page)
    with pytest.raises(LumenError, match="invalid_signature"):
        writer.read_table(author=key.author, cursor=cursor, report=ListingReport())

    body = writer._http.get(f"/v1/records/{record.id}").json()
    set_response(writer, httpx.Response(410, json=body))
    with pytest.raises(LumenError, match="invalid_response"):
        writer.read_record(other.id)
