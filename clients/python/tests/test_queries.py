"""Filters, tables and cursors against real peers, and the researcher guide as it is written."""

import json
import os
import re
import subprocess
import sys

import pytest
from conftest import BINARY, REPOSITORY, run_lumen, start_cluster

from lumen_client import AuthorKey, Client, Cursor, Filter, LumenError, ring_walk


def save_payloads(client, key, payloads, timestamp_us=0):
    records = [key.sign_record(json.dumps(payload).encode(), timestamp_us) for payload in payloads]
    assert {result.status for result in client.write_records(records, 180)} == {"saved"}
    return records


def sort_records(records):
    return sorted(records, key=lambda record: record.id)


def test_filters_select_by_payload(writer, reader, data_directories):
    key = AuthorKey.generate()
    red_admiral, monarch, _ = save_payloads(
        writer,
        key,
        [
            {"species": "Vanessa atalanta", "lat": "50,75", "lon": "3,5", "n": "2", "ok": True},
            {"scientificName": "Danaus plexippus (L.)", "lat": -13.8, "lon": -172.1, "n": 9},
            "no object",
        ],
    )
    for condition, expected in [
        (Filter(species="Vanessa"), [red_admiral]),
        (Filter(species=["Vanessa", "Danaus plexippus"]), [red_admiral, monarch]),
        (Filter(area=(170, -20, -170, 0)), [monarch]),
        (Filter(where={"n": [2.0, 3], "ok": True}), [red_admiral]),
        (Filter(ranges={"n": (3, None), "lat": (None, 1e-07)}), [monarch]),
    ]:
        listed = reader.list_records(author=key.author, filter=condition)
        assert list(listed) == sort_records(expected)
    record_id = run_lumen(data_directories[-1], "put", REPOSITORY / "Cargo.toml").decode().strip()
    assert [record.id for record in reader.list_records(author="me")] == [record_id]


@pytest.mark.parametrize(
    ("condition", "expected"),
    [
        (Filter(species=""), "species is empty"),
        (Filter(species=[]), "species is empty"),
        (Filter(where={"n": None}), "empty value"),
        (Filter(area=(1, 2, 3)), "WEST,SOUTH,EAST,NORTH"),
        (Filter(ranges={"n": (5, 1)}), "MIN is above MAX"),
    ],
)
def test_invalid_filter_is_refused(reader, condition, expected):
    with pytest.raises(LumenError, match=f"invalid_request.*{expected}"):
        list(reader.list_records(filter=condition))


def test_table_columns_are_distinct_in_any_case(writer):
    key = AuthorKey.generate()
    save_payloads(writer, key, [{"Date": 1, "date": 2}])
    assert writer.read_table(author=key.author).column_names[5:] == ["Date", "date_"]


def test_table_has_one_type_per_column_across_pages(writer, reader):
    key = AuthorKey.generate()
    payloads = [{"n": str(n), "size": n, "plot": n, "lat": "1,5"} for n in range(60)]
    save_payloads(writer, key, [*payloads, {"size": 0.5, "plot": "007", "rare": 1}], -5)
    table = reader.read_table(author=key.author)
    types = {field.name: str(field.type) for field in table.schema}
    expected = {"n": "int64", "size": "double", "plot": "string", "lat": "double", "rare": "int64"}
    assert {name: types[name] for name in expected} == expected
    assert types["record_timestamp"] == "timestamp[us, tz=UTC]"
    assert set(table["plot"].to_pylist()) == {*map(str, range(60)), "007"}
    table = reader.read_table(["@latitude", "rare"], author=key.author)
    assert [str(field.type) for field in table.schema][3:] == ["double", "int64"]
    assert (table.num_rows, table["rare"].null_count) == (61, 60)


def test_table_keeps_the_text_of_a_column_whose_pages_differ_in_type(writer, reader):
    key = AuthorKey.generate()
    texts = ["1.10", "2,50", "NA", "+3"]
    payloads = [{"n": n, "plot": texts[n % 4], "seen": "TRUE"} for n in range(60)]
    payloads.append({"n": 60, "plot": "1.2a", "seen": "maybe"})
    save_payloads(writer, key, payloads)
    table = reader.read_table(author=key.author).select(list(payloads[0]))
    assert table.sort_by("n").to_pylist() == payloads


def test_table_does_not_round_a_long_integer_beside_fractions(writer, reader, monkeypatch):
    monkeypatch.setattr(ring_walk, "PAGE_RECORD_COUNT", 1)
    key, tags = AuthorKey.generate(), ["0.5", "9007199254740993"]
    save_payloads(writer, key, [{"tag": tag} for tag in tags])
    assert sorted(reader.read_table("tag", author=key.author)["tag"].to_pylist()) == tags


def test_cursor_advances_only_when_saved(writer, reader, data_directories, tmp_path, monkeypatch):
    monkeypatch.setattr(ring_walk, "MAX_KNOWN_ID_COUNT", 3)
    monkeypatch.setattr(ring_walk, "PAGE_RECORD_COUNT", 2)
    monkeypatch.setattr(ring_walk, "MAX_BUFFERED_BYTES", 1)
    key, cursor = AuthorKey.generate(), Cursor(tmp_path / "cursor")
    selection = {"author": key.author, "filter": Filter(ranges={"n": (0, None)}), "cursor": cursor}
    old_records = sort_records(save_payloads(writer, key, [{"n": n} for n in range(50)]))
    assert list(reader.list_records(**selection)) == old_records
    for record in reader.list_records(**selection):
        if record == old_records[40]:
            break
    cursor.save()
    late_records = save_payloads(writer, key, [{"n": 1}, {"n": 2}], -(10**15))
    expected = sort_records(old_records[40:] + late_records)
    table = writer.read_table(**selection)
    assert table["record_id"].to_pylist() == [record.id for record in expected]
    cursor.save()

    [record] = save_payloads(writer, key, [{"n": 99}])
    options = ["--author", key.author, "--range=n=0..", "--cursor", cursor.path]
    run_lumen(data_directories[1], "export", *options, "--output", tmp_path / "new.jsonl")
    assert json.loads((tmp_path / "new.jsonl").read_text())["id"] == record.id
    assert list(reader.list_records(**selection)) == []
    with pytest.raises(LumenError, match="belongs to the listing"):
        list(reader.list_records(cursor=cursor))
    cursor.path.write_bytes(cursor.path.read_bytes()[:-16])
    with pytest.raises(LumenError, match="damaged"):
        list(reader.list_records(**selection))


def test_researcher_guide_runs_as_written(tmp_path):
    guide = (REPOSITORY / "docs/guides/researcher.md").read_text()
    blocks = re.findall(r"```(\w+)\n(.*?)```", guide, re.DOTALL)
    payloads = [
        {"lon": "3,53", "lat": "50,75", "species": "Vanessa atalanta", "year": "2002"},
        {"lon": "4,17", "lat": "51,10", "species": "Vanessa cardui", "year": "2005"},
        {"lon": "4,17", "lat": "51,10", "species": "Aglais io", "year": "2005"},
        {"lon": 16.3, "lat": 48.2, "species": "Vanessa cardui", "year": 2005},
        {
            "scientificName": "Vanessa atalanta",
            "decimalLatitude": 50.9,
            "decimalLongitude": 4.85,
            "countryCode": "BE",
            "year": 2021,
        },
    ]
    with start_cluster(tmp_path / "cluster", 4) as [directory, *_]:
        with Client.from_data_directory(directory) as client:
            save_payloads(client, AuthorKey.generate(), payloads)
        (tmp_path / ".local/share").mkdir(parents=True)
        (tmp_path / ".local/share/lumen").symlink_to(directory)
        environment = {
            "HOME": str(tmp_path),
            "LUMEN_DATA_DIR": str(directory),
            "PATH": f"{BINARY.parent}:{os.environ['PATH']}",
        }
        interpreters = {"sh": ["sh", "-ec"], "python": [sys.executable, "-c"]}
        outputs = [
            subprocess.check_output(
                [*interpreters[language], code], cwd=tmp_path, env=environment, text=True
            )
            for language, code in blocks[:-1]
        ]
    assert outputs[-1] == blocks[-1][1]


def test_column_name_may_contain_a_comma(writer):
    key = AuthorKey.generate()
    save_payloads(writer, key, [{"Length, mm": 7}])
    assert writer.read_table(["Length, mm"], author=key.author)["Length, mm"].to_pylist() == [7]
