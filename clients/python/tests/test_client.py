"""The client against real peers, and against a server that returns wrong records."""

import pickle
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer

import pytest
from conftest import run_lumen, start_cluster

from lumen_client import AddressRange, AuthorKey, Client, IncompleteListingError, LumenError, Record


def test_saved_record_is_readable_through_other_peers(writer, reader, data_directories):
    record = AuthorKey.generate().sign_record(b"\x00\xff heron")
    assert writer.get_write_result(record.id) is None
    result = writer.write_record(record)
    assert (result.id, result.status) == (record.id, "saved")
    assert len({replica.machine_id for replica in result.replicas}) == 3
    assert writer.get_write_result(record.id).status == "saved"
    assert reader.read_record(record.id) == record
    assert reader.read_record("0" * 64) is None
    assert run_lumen(data_directories[2], "get", record.id) == record.payload


def test_listing_filters_and_pages(writer, reader):
    key = AuthorKey.generate()
    records = [key.sign_record(bytes(1000), timestamp_us) for timestamp_us in range(-100, 2400)]
    results = writer.write_records(iter(records), timeout_s=180)
    assert [result.id for result in results] == [record.id for record in records]
    assert {result.status for result in results} == {"saved"}
    listed = list(reader.list_records(author=key.author, since_us=0, until_us=2200))
    assert listed == sorted(records[100:2300], key=lambda record: record.id)


def test_future_record_is_refused(writer):
    timestamp_us = writer.get_status()["network_time_us"] + 3_600_000_000
    result = writer.write_record(AuthorKey.generate().sign_record(b"", timestamp_us))
    assert (result.status, result.error.code) == ("refused", "future_timestamp")


def test_invalid_requests_raise_their_codes(writer, data_directories, tmp_path):
    with pytest.raises(LumenError, match="invalid_request"):
        writer.read_record("abc")
    address = (data_directories[0] / "api-address").read_text()
    with Client(address, "wrong") as client, pytest.raises(LumenError, match="unauthorized"):
        client.get_status()
    (tmp_path / "api-address").write_text(address)
    with pytest.raises(LumenError, match="no peer is running"):
        Client.from_data_directory(tmp_path)


def test_paused_peer_reports_pending_writes_and_incomplete_reads(tmp_path):
    with start_cluster(tmp_path, 4) as directories:
        run_lumen(directories[1], "pause")
        with Client.from_data_directory(directories[1]) as client:
            record = AuthorKey.generate().sign_record(b"offline")
            assert client.write_record(record, timeout_s=0.1).status == "pending"
            with pytest.raises(LumenError, match="unavailable"):
                client.read_record("0" * 64)
            with pytest.raises(IncompleteListingError) as error:
                list(client.list_records())
            assert sum(length for _, length in error.value.uncovered_ranges) == 2**32


@pytest.mark.parametrize(
    ("suffix", "expected_code"), [(b"", "invalid_response"), (b"x", "invalid_signature")]
)
def test_wrong_record_from_a_server_is_refused(suffix, expected_code):
    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response(200)
            self.end_headers()
            self.wfile.write(AuthorKey.generate().sign_record(b"other").encoded + suffix)

    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.handle_request, daemon=True).start()
        client = Client(f"127.0.0.1:{server.server_port}", "token")
        with client, pytest.raises(LumenError, match=expected_code):
            client.read_record("0" * 64)


@pytest.mark.parametrize("name", ["author", "since_us", "until_us"])
def test_empty_filter_is_refused(reader, name):
    with pytest.raises(LumenError, match=f"invalid_request.*{name}"):
        list(reader.list_records(**{name: ""}))


@pytest.mark.parametrize(
    "error", [LumenError("disk_full", "no space"), IncompleteListingError([AddressRange(1, 2)])]
)
def test_error_survives_pickling(error):
    copy = pickle.loads(pickle.dumps(error))
    assert (type(copy), str(copy), vars(copy)) == (type(error), str(error), vars(error))


def test_argument_of_another_type_is_named():
    key = AuthorKey.generate()
    with pytest.raises(TypeError, match=r"payload must be bytes, not str.*encode\(\)"):
        key.sign_record("heron")
    with pytest.raises(TypeError, match="timestamp_us must be an integer"):
        key.sign_record(b"heron", 1.5)
    with pytest.raises(TypeError, match="seed must be bytes"):
        AuthorKey(key.seed.hex())
    with pytest.raises(TypeError, match="encoded must be bytes"):
        Record("heron")


def test_recovery_is_a_dry_run_or_forced_only_on_request(tmp_path):
    with (
        start_cluster(tmp_path, 5) as directories,
        Client.from_data_directory(directories[0]) as client,
    ):
        assert client.write_record(AuthorKey.generate().sign_record(b"")).status == "saved"
        assert client.recover_ring()["ranges_without_quorum"] == []
        run_lumen(directories[0], "pause")
        report = client.recover_ring(dry_run=True)
        assert report["ranges_without_quorum"][0]["range"]["length"] == 2**32
        assert (report["completed_ranges"], report["failures"]) == ([], [])
        with pytest.raises(LumenError, match="partition_suspected"):
            client.recover_ring()
        assert len(client.recover_ring(force=True)["failures"]) == 1
