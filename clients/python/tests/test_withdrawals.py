"""Retractions, and what a listing reports beside its records."""

import datetime
import pickle

import pytest
from conftest import run_lumen

from lumen_client import AuthorKey, Cursor, Filter, ListingReport, LumenError, WithdrawnError
from lumen_client.record import RETRACTION_VERSION, Record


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
