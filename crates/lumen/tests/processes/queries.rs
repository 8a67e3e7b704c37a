//! Filters, columns, Parquet and incremental exports, through the command line and the HTTP API.

mod export_resumption;
mod formats;
mod requests;
mod withdrawals;

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::Result;
use assert_cmd::Command;
use bytes::Bytes;
use hyper::{Method, header};
use lumen::api::{ListParameters, PARQUET_MEDIA_TYPE, RECORD_STREAM_MEDIA_TYPE};
use lumen::cluster::poll_until;
use lumen_core::RecordId;
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::record::Field;
use serde_json::{Value, json};

use crate::import_export::{build_import, export_lines, import_content, spawn_command};
use crate::support::*;

const SEMICOLON_TABLE: &str = "lon;lat;species;n;plot\n\
    3,53;50,75;Vanessa atalanta;1,000000;007\n\
    178,4;-17,7;Vanessa itea;2,500000;8\n\
    -172,1;-13,8;Danaus plexippus;NA;9\n";
const NESTED_PAYLOAD: &str = r#"{"scientificName":"Vanessa atalanta (L.)","decimalLatitude":52,"decimalLongitude":4.5,"place":{"code":"NL"},"year":2020}"#;

async fn start_archive() -> Result<TestCluster> {
    let cluster = TestCluster::start(5).await?;
    assert_eq!(import_content(&cluster, 0, SEMICOLON_TABLE, &[]), 3);
    let payloads = [NESTED_PAYLOAD.as_bytes(), b"Vanessa atalanta", b"\xff"];
    let records = payloads.map(|payload| sign_record(1, -1, payload));
    save_records(cluster.get_client(1), &records).await?;
    Ok(cluster)
}

/// Each row as `name: value` texts, in which only strings have quotes.
fn read_parquet(content: impl Into<Bytes>) -> Result<Vec<Vec<String>>> {
    let reader = SerializedFileReader::new(content.into())?;
    let rows = reader.get_row_iter(None)?.map(|row| {
        let row = row?;
        let cells = row.get_column_iter();
        Ok(Vec::from_iter(cells.map(|(name, value)| match value {
            Field::Double(number) => format!("{name}: {number:?}"),
            _ => format!("{name}: {value}"),
        })))
    });
    rows.collect()
}

#[tokio::test]
async fn filters_select_the_same_records_in_the_command_and_the_api() -> Result<()> {
    let cluster = start_archive().await?;
    for (options, expected_latitudes) in [
        (&[("species", "vanessa atalanta")][..], &[50.75, 52.0][..]),
        (
            &[("species", "Danaus"), ("species", "Vanessa itea")],
            &[-17.7, -13.8],
        ),
        (&[("area", "170,-20,-170,0")], &[-17.7, -13.8]),
        (&[("area", "-180,-15,4,90")], &[-13.8, 50.75]),
        (&[("where", "n=1")], &[50.75]),
        (&[("where", "place.code=nl")], &[52.0]),
        (&[("range", "n=1.."), ("range", "lon=..10")], &[50.75]),
        (&[("author", "me"), ("species", "Vanessa")], &[-17.7, 50.75]),
        (&[("where", "absent=1")], &[]),
    ] {
        let options = [options, &[("columns", "@latitude")]].concat();
        let flags = Vec::from_iter(options.iter().map(|(name, _)| format!("--{name}")));
        let arguments = flags
            .iter()
            .zip(&options)
            .flat_map(|(flag, (_, value))| [flag, *value]);
        let rows = export_lines(&cluster, 0, &Vec::from_iter(arguments));
        let path = format!("/v1/records?{}", serde_html_form::to_string(&options)?);
        let page: Value = serde_json::from_slice(&cluster.get_client(0).get_bytes(&path).await?)?;
        assert_eq!(page["records"], json!(rows), "{options:?}");
        let get_latitude = |row: &Value| row["payload"]["latitude"].as_f64().unwrap();
        let mut latitudes = Vec::from_iter(rows.iter().map(get_latitude));
        latitudes.sort_by(f64::total_cmp);
        assert_eq!(latitudes, expected_latitudes, "{options:?}");
    }
    assert!(export_lines(&cluster, 2, &["--author", "me"]).is_empty());
    let directory = tempfile::tempdir()?;
    for (argument, expected_note) in [
        (
            "--where=@specis=Vanessa",
            "a misspelled field matches nothing",
        ),
        ("--output=all.xlsx", "the output is JSON Lines"),
    ] {
        let mut command = cluster.build_command(0, &["export", argument]);
        let output = command.current_dir(&directory).ok()?;
        assert!(String::from_utf8(output.stderr)?.contains(expected_note));
    }

    for (arguments, expected) in [
        (&["--where", "year>2000"][..], "use range"),
        (&["--species", ""], "name is empty"),
        (&["--area", "1,2,3"], "WEST,SOUTH,EAST,NORTH"),
        (&["--columns", "a,,b"], "field name is empty"),
        (&["--columns", "a", "--format", "records"], "does not apply"),
        (&["--cursor", "unused"], "needs --output"),
    ] {
        assert_failure(
            cluster.build_command(0, &["export"]).args(arguments),
            2,
            expected,
        );
    }
    let client = cluster.get_client(0);
    for (method, path, body, expected) in [
        (
            Method::GET,
            "/v1/records?range=n%3D5..1",
            "",
            "MIN is above MAX",
        ),
        (Method::GET, "/v1/records?columns=n", "", "record stream"),
        (
            Method::GET,
            "/v1/records?area=0,0,1,1&area=2,2,3,3",
            "",
            "area",
        ),
        (Method::POST, "/v1/new-records", "short", "16 bytes each"),
    ] {
        let request =
            (client.build_request(method, path)).header(header::ACCEPT, RECORD_STREAM_MEDIA_TYPE);
        let response = client.send_request(request, body.into()).await?;
        let message = String::from_utf8_lossy(response.body());
        assert!(
            response.status() == 400 && message.contains(expected),
            "{path}: {message}"
        );
    }
    Ok(())
}

#[tokio::test]
async fn tables_have_typed_or_chosen_columns() -> Result<()> {
    let cluster = start_archive().await?;
    let directory = tempfile::tempdir()?;
    let path = directory.path().join("all.parquet");
    get_stdout(cluster.build_command(2, &["export", "--output"]).arg(&path));
    let rows = read_parquet(std::fs::read(&path)?)?;
    assert_eq!(rows.len(), 6);
    for expected_cells in [
        &["lat: 50.75", "n: 1.0", "plot: \"007\"", "year: null"][..],
        &["lon: -172.1", "n: null", "plot: \"9\""],
        &[
            "year: 2020",
            "decimalLatitude: 52",
            r#"place: "{"code":"NL"}""#,
        ],
        &["record_payload_text: \"Vanessa atalanta\"", "lat: null"],
        &["record_payload_base64: \"/w==\""],
    ] {
        let has_cells = |row: &Vec<String>| {
            expected_cells
                .iter()
                .all(|cell| row.contains(&cell.to_string()))
        };
        assert!(rows.iter().any(has_cells), "{expected_cells:?} in {rows:?}");
    }
    let client = cluster.get_client(3);
    let request = client.build_request(Method::GET, "/v1/records");
    let response = client
        .send_request(
            request.header(header::ACCEPT, PARQUET_MEDIA_TYPE),
            Bytes::new(),
        )
        .await?;
    assert_eq!(read_parquet(response.into_body())?, rows);

    let arguments = [
        "export",
        "--where=plot=8",
        "--columns=@species,@longitude,n:text,typo",
    ];
    let mut command = cluster.build_command(2, &arguments);
    let output = command
        .arg("--format=csv")
        .assert()
        .success()
        .get_output()
        .clone();
    let text = String::from_utf8(output.stdout)?;
    let header =
        r#""record_id","record_author","record_timestamp","species","longitude","n","typo""#;
    assert!(
        text.starts_with(header)
            && text.ends_with("\"Vanessa itea\",\"178.4\",\"2,500000\",\"\"\n"),
        "{text}"
    );
    assert!(String::from_utf8(output.stderr)?.contains("column \"typo\""));
    let mut import = build_import(&cluster, 0, text, &[]);
    assert_failure(&mut import, 1, "output of `lumen export`");
    Ok(())
}

fn build_incremental_export(cluster: &TestCluster, index: usize, output_path: &Path) -> Command {
    let mut command = cluster.build_command(index, &["export", "--cursor"]);
    command
        .arg(output_path.with_file_name("cursor"))
        .arg("--output")
        .arg(output_path);
    command
}

/// The IDs of a file in JSON Lines or CSV, in its order.
fn read_exported_ids(path: &Path) -> Result<Vec<RecordId>> {
    let content = std::fs::read_to_string(path)?;
    let find_id = |line: &str| line.split('"').take(4).find_map(|text| text.parse().ok());
    Ok(content.lines().filter_map(find_id).collect())
}

fn compute_sorted_ids(records: &[Bytes]) -> Vec<RecordId> {
    Vec::from_iter(BTreeSet::from_iter(records.iter().map(compute_id)))
}

#[tokio::test]
async fn cursor_yields_each_record_once_whatever_its_timestamp_or_the_peer() -> Result<()> {
    let cluster = TestCluster::start(8).await?;
    let directory = tempfile::tempdir()?;
    let get_path = |name| directory.path().join(name);
    let records = create_records(0..700);
    for (index, name, new_records) in [
        (0, "1.jsonl", &records[..600]),
        (3, "2.csv", &records[600..650]),
        (5, "3.jsonl", &[]),
    ] {
        if !new_records.is_empty() {
            save_records(cluster.get_client(1), new_records).await?;
        }
        get_stdout(&mut build_incremental_export(
            &cluster,
            index,
            &get_path(name),
        ));
        assert_eq!(
            read_exported_ids(&get_path(name))?,
            compute_sorted_ids(new_records)
        );
    }

    save_records(cluster.get_client(1), &records[650..]).await?;
    let cursor = std::fs::read(get_path("cursor"))?;
    let build_export = |name| build_incremental_export(&cluster, 0, &get_path(name));
    assert_failure(&mut build_export("1.jsonl"), 1, "Keep the file");
    assert_failure(&mut build_export("absent/../4.jsonl"), 1, "cannot create");
    assert_failure(&mut build_export("cursor"), 1, "different files");
    assert_failure(
        build_export("4.jsonl").arg("--species=Pica"),
        1,
        "export with no filter",
    );
    let mut command = cluster.build_command(0, &["export", "--cursor"]);
    command
        .arg(get_path("2.csv"))
        .arg("--output")
        .arg(get_path("4.jsonl"));
    assert_failure(&mut command, 1, "not a cursor");
    assert_eq!(std::fs::read(get_path("cursor"))?, cursor);
    assert_eq!(std::fs::read_dir(&directory)?.count(), 4);

    let known_ids = Vec::from_iter(
        records[..650]
            .iter()
            .map(|record| compute_id(record).prefix()),
    );
    let mut parameters = ListParameters {
        limit: Some(20),
        ..Default::default()
    };
    let mut listed_ids = Vec::new();
    loop {
        let page = cluster
            .get_client(2)
            .list_new_records(&parameters, &known_ids)
            .await?;
        listed_ids.extend(page.records.iter().map(|record| record.id()));
        parameters.cursor = page.next_cursor;
        if parameters.cursor.is_none() {
            break;
        }
    }
    assert_eq!(listed_ids, compute_sorted_ids(&records[650..]));
    Ok(())
}

#[tokio::test]
async fn partial_and_killed_exports_leave_the_remainder_to_the_next_run() -> Result<()> {
    let cluster = TestCluster::start(8).await?;
    let directory = tempfile::tempdir()?;
    let get_path = |name| directory.path().join(name);
    let records = create_records_of_size(0..1500, 10_000);
    save_records(cluster.get_client(1), &records[..100]).await?;
    cluster
        .wait_for_convergence(&records[..100], TIMEOUT)
        .await?;
    cluster.get_client(7).set_paused(true).await?;
    for part in records[100..].chunks(200) {
        save_records(cluster.get_client(1), part).await?;
    }
    let mut partial_export = build_incremental_export(&cluster, 7, &get_path("1.jsonl"));
    assert_failure(&mut partial_export, 4, "The next export");
    let mut ids = read_exported_ids(&get_path("1.jsonl"))?;
    assert!((1..=100).contains(&ids.len()), "{}", ids.len());

    let (cursor_path, output_path) = (get_path("cursor"), get_path("2.jsonl"));
    let cursor = std::fs::read(&cursor_path)?;
    let arguments = [
        "export",
        "--cursor",
        cursor_path.to_str().unwrap(),
        "--output",
    ];
    let mut export = spawn_command(&cluster, &arguments, &output_path)?;
    poll_until("a checkpoint", TIMEOUT, || async {
        Ok((get_path("2.jsonl.checkpoint").exists() || output_path.exists()).then_some(()))
    })
    .await?;
    export.kill()?;
    export.wait()?;
    if !output_path.exists() {
        assert_eq!(std::fs::read(&cursor_path)?, cursor);
        get_stdout(&mut build_incremental_export(&cluster, 1, &output_path));
    }
    ids.extend(read_exported_ids(&output_path)?);
    ids.sort();
    assert_eq!(ids, compute_sorted_ids(&records));
    // A kill between the two renames leaves the old cursor, which repeats the records.
    let is_advanced = std::fs::read(&cursor_path)? != cursor;
    let report = get_json(&mut build_incremental_export(
        &cluster,
        2,
        &get_path("3.jsonl"),
    ));
    assert_eq!(report["record_count"] == 0, is_advanced);
    Ok(())
}

#[tokio::test]
async fn page_ends_early_if_its_columns_repeat_a_large_field() -> Result<()> {
    let cluster = TestCluster::start(1).await?;
    let client = cluster.get_client(0);
    let payload = json!({"track": "x".repeat(60_000)}).to_string();
    let records = Vec::from_iter((0..5).map(|index| sign_record(1, index, payload.as_bytes())));
    client
        .write_records(&records, std::time::Duration::ZERO)
        .await?;
    let columns = Vec::from_iter((0..64).map(|index| format!("c{index}%7Ctrack"))).join(",");
    let (mut ids, mut cursor) = (Vec::new(), json!("0".repeat(32)));
    while let Some(first_id) = cursor.as_str() {
        let body = client
            .get_bytes(&format!("/v1/records?cursor={first_id}&columns={columns}"))
            .await?;
        assert!(body.len() < 8 << 20, "{}", body.len());
        let page: Value = serde_json::from_slice(&body)?;
        ids.extend((page["records"].as_array().unwrap().iter()).map(|row| row["id"].clone()));
        cursor = page["next_cursor"].clone();
    }
    assert_eq!(json!(ids), json!(compute_sorted_ids(&records)));
    Ok(())
}
