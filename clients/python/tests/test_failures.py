"""Cursors in use, pages that differ in their columns, and unusual responses."""

import errno
import io
import json
import multiprocessing
import os
import stat
from unittest import mock

import httpx
import pyarrow.parquet
import pytest
from conftest import run_lumen
from test_queries import save_payloads

from lumen_client import AuthorKey, Client, Cursor, Filter, LumenError, ring_walk
from lumen_client.selection import Selection

RECORD = AuthorKey.generate().sign_record(b"heron")


def create_mock_client(content):
    client = Client("127.0.0.1:1", "token")
    transport = httpx.MockTransport(lambda _: httpx.Response(200, content=content))
    client._http = httpx.Client(base_url="http://127.0.0.1:1", transport=transport)
    return client


def test_cursor_is_locked_from_the_listing_until_it_is_saved_or_closed(writer, tmp_path):
    key = AuthorKey.generate()
    save_payloads(writer, key, [{"n": 1}])
    first, second = Cursor(tmp_path / "cursor"), Cursor(tmp_path / "cursor")
    assert writer.read_table(author=key.author, cursor=first).num_rows == 1
    with pytest.raises(LumenError, match="is using it"):
        writer.read_table(author=key.author, cursor=second)
    first.close()
    assert writer.read_table(author=key.author, cursor=second).num_rows == 1
    second.save()
    assert writer.read_table(author=key.author, cursor=first).num_rows == 0


@pytest.mark.parametrize("method", ["read_table", "list_records"])
def test_failed_listing_releases_its_cursor(writer, tmp_path, method):
    key = AuthorKey.generate()
    save_payloads(writer, key, [{"n": 1}])
    first, second = Cursor(tmp_path / "cursor"), Cursor(tmp_path / "cursor")
    with pytest.raises(LumenError):
        list(getattr(create_mock_client(b"1"), method)(author=key.author, cursor=first))
    assert writer.read_table(author=key.author, cursor=second).num_rows == 1


def test_joined_pages_equal_the_parquet_export(writer, data_directories, monkeypatch):
    monkeypatch.setattr(ring_walk, "PAGE_RECORD_COUNT", 1)
    key = AuthorKey.generate()
    payloads = [
        {"record_id": "a", "n": "NA", "ok": "NA", "size": "-1,250", "code": "1,250", "no": "NA"},
        {"record_id_": "b", "n": "1", "ok": True, "size": "2,5", "code": "2.5"},
        {"n": " ", "size": "NA", "code": "NA"},
    ]
    save_payloads(writer, key, payloads)
    content = run_lumen(data_directories[0], "export", "--author", key.author, "--format=parquet")
    expected = pyarrow.parquet.read_table(io.BytesIO(content))
    assert writer.read_table(author=key.author).to_pylist() == expected.to_pylist()


@pytest.mark.parametrize("content", [b"<html></html>", b"", b"1"])
def test_response_of_another_server_is_invalid(content):
    client = create_mock_client(content)
    for send_request in [
        client.get_status,
        client.read_table,
        lambda: list(client.list_records()),
        lambda: client.write_record(RECORD),
        lambda: client.get_write_result(RECORD.id),
    ]:
        with pytest.raises(LumenError, match="invalid_response"):
            send_request()


def test_machine_id_may_contain_a_unicode_line_separator():
    replicas = [{"peer_id": "0", "machine_id": "lab\u2028laptop"}]
    result = {"id": RECORD.id, "status": "saved", "replicas": replicas}
    client = create_mock_client(json.dumps(result, ensure_ascii=False).encode())
    assert client.write_record(RECORD).status == "saved"


def test_overlong_url_is_an_invalid_request():
    with pytest.raises(LumenError, match="invalid_request"):
        create_mock_client(b"").read_table([f"{index:0253}" for index in range(256)])


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_forked_processes_receive_their_own_responses(writer):
    key = AuthorKey.generate()
    records = [key.sign_record(b"%d" % index) for index in range(8)]
    writer.write_records(records)

    def repeat_read(record):
        assert all(writer.read_record(record.id).id == record.id for _ in range(100))

    create_process = multiprocessing.get_context("fork").Process
    processes = [create_process(target=repeat_read, args=[record]) for record in records]
    for process in processes:
        process.start()
    for process in processes:
        process.join()
    assert [process.exitcode for process in processes] == [0] * 8


def test_result_of_another_record_is_invalid():
    client = create_mock_client(b'{"id":"00","status":"saved","replicas":[]}')
    with pytest.raises(LumenError, match="expected result"):
        client.write_record(AuthorKey.generate().sign_record(b"heron"))


@pytest.mark.parametrize("method", ["read_table", "list_records"])
def test_listing_that_fails_at_its_start_discards_earlier_ids(writer, tmp_path, method):
    key, cursor = AuthorKey.generate(), Cursor(tmp_path / "cursor")
    save_payloads(writer, key, [{"n": 1}])
    writer.read_table(author=key.author, cursor=cursor)
    with pytest.raises(LumenError):
        list(getattr(writer, method)(author="invalid", cursor=cursor))
    cursor.save()
    assert writer.read_table(author=key.author, cursor=cursor).num_rows == 1


def test_forked_worker_does_not_keep_the_cursor_locked(tmp_path):
    cursor = Cursor(tmp_path / "cursor")
    cursor.start_listing(Selection(None, None, None, Filter()))
    with multiprocessing.get_context("fork").Pool(1):
        cursor.release_lock()
        cursor.save()
    assert cursor.path.exists()


def test_cursor_is_saved_on_a_share_without_directory_fsync(tmp_path, monkeypatch):
    def sync_file(descriptor):
        if stat.S_ISDIR(os.fstat(descriptor).st_mode):
            raise OSError(errno.EINVAL, "Invalid argument")

    monkeypatch.setattr(os, "fsync", sync_file)
    cursor = Cursor(tmp_path / "cursor")
    cursor.start_listing(Selection(None, None, None, Filter()))
    cursor.save()
    assert cursor.path.exists()


def test_cursor_on_a_share_without_locks_names_the_failed_lock(tmp_path, monkeypatch):
    def refuse_lock(*_):
        raise OSError(errno.ENOLCK, "No locks available")

    monkeypatch.setattr("fcntl.flock", refuse_lock)
    with pytest.raises(LumenError, match=r"failed to lock .*cursor\.next"):
        Cursor(tmp_path / "cursor").start_listing(Selection(None, None, None, Filter()))


def test_cursor_keeps_an_unrelated_file_at_its_update_path(tmp_path):
    cursor, update_path = Cursor(tmp_path / "cursor"), tmp_path / "cursor.next"
    selection = Selection(None, None, None, Filter())
    update_path.write_bytes(b"notes")
    with pytest.raises(LumenError, match="would overwrite"):
        cursor.start_listing(selection)
    assert update_path.read_bytes() == b"notes"
    for interrupted_update in [b"lumen-c", bytes(64)]:
        update_path.write_bytes(interrupted_update)
        cursor.start_listing(selection)
        cursor.save()


def test_cursor_reports_a_full_disk_and_can_be_saved_again(tmp_path):
    cursor, selection = Cursor(tmp_path / "cursor"), Selection(None, None, None, Filter())
    cursor.start_listing(selection)
    cursor.add_id("ab" * 32)
    with (
        mock.patch("os.fsync", side_effect=OSError(errno.ENOSPC, "no space")),
        pytest.raises(LumenError, match="disk_full"),
    ):
        cursor.save()
    cursor.save()
    assert len(cursor.start_listing(selection)) == 1
