//! Missing values, Darwin Core Archives, GeoJSON and manifests.

use std::io::{Cursor, read_to_string};

use super::*;

const NOTEBOOK: &str = "Date,species,lat,lon,locality,record_id\n\
    31/05/2024,Pica pica,\"50,75\",3.5,\"=1+1\n<b>\t\"\"x\"\"\",forged\n";

async fn start_dated_archive() -> Result<TestCluster> {
    let cluster = start_archive().await?;
    let arguments = ["--dataset", "notebook"];
    assert_eq!(import_content(&cluster, 0, NOTEBOOK, &arguments), 1);
    Ok(cluster)
}

#[tokio::test]
async fn each_record_without_a_field_is_counted_once_at_any_page_size() -> Result<()> {
    let cluster = TestCluster::start(6).await?;
    let records = Vec::from_iter((0..900).map(|index| {
        let fields = [
            "\"Datum\":\"31.05.2024\",\"größe\":1",
            "\"year\":2024",
            "\"größe\":1",
        ];
        sign_record(
            1,
            index,
            format!("{{{}}}", fields[index as usize % 3]).as_bytes(),
        )
    }));
    save_records(cluster.get_client(0), &records).await?;
    cluster.wait_for_convergence(&records, TIMEOUT).await?;
    let expected = json!({"@date": 600, "größe": 300});
    let directory = tempfile::tempdir()?;
    let arguments = "export --json --range @date=2024-05..2024-05 --where größe=1 -o may.csv";
    let mut command = cluster.build_command(1, &Vec::from_iter(arguments.split(' ')));
    let report = get_json(command.current_dir(&directory));
    assert_eq!(
        (&report["record_count"], &report["missing_counts"]),
        (&json!(300), &expected)
    );

    let mut parameters = ListParameters {
        ranges: vec!["@date=2024-05..2024-05".into()],
        equalities: vec!["größe=1".into()],
        limit: Some(7),
        ..Default::default()
    };
    let mut counts = Default::default();
    loop {
        let page = cluster.get_client(2).list_records(&parameters).await?;
        page.add_missing_counts(&mut counts);
        parameters.cursor = page.next_cursor;
        if page.next_cursor.is_none() {
            break;
        }
    }
    assert_eq!(json!(counts), expected);
    Ok(())
}

#[tokio::test]
async fn archive_and_geojson_have_standard_values_and_lose_no_text() -> Result<()> {
    let cluster = start_dated_archive().await?;
    let export = |arguments: &[&str]| cluster.build_command(1, arguments).ok().unwrap().stdout;
    let locality = "=1+1\n<b>\t\"x\"";

    let collection: Value = serde_json::from_slice(&export(&["export", "--format", "geojson"]))?;
    let features = collection["features"].as_array().unwrap();
    let point_count = features
        .iter()
        .filter(|it| !it["geometry"].is_null())
        .count();
    assert_eq!((features.len(), point_count), (7, 5));
    let feature = features
        .iter()
        .find(|it| it["properties"]["locality"] == locality)
        .unwrap();
    assert_eq!(
        feature["geometry"],
        json!({"type": "Point", "coordinates": [3.5, 50.75]})
    );
    assert_eq!(feature["properties"]["record_id_"], "forged");

    let content = export(&["export", "--format", "dwca"]);
    let mut archive = zip::ZipArchive::new(Cursor::new(&content))?;
    let core = read_to_string(archive.by_name("occurrence.txt")?)?;
    let rows = Vec::from_iter(core.lines().map(|line| Vec::from_iter(line.split('\t'))));
    assert!(rows.len() == 8 && rows.iter().all(|row| row.len() == rows[0].len()));
    let row = rows.iter().find(|row| row.contains(&"Pica pica")).unwrap();
    let get_cell = |term| row[rows[0].iter().position(|name| *name == term).unwrap()];
    assert_eq!(get_cell("occurrenceID"), feature["properties"]["record_id"]);
    assert_eq!(
        [
            "eventDate",
            "decimalLatitude",
            "decimalLongitude",
            "locality"
        ]
        .map(get_cell),
        ["2024-05-31", "50.75", "3.5", "=1+1 <b> \"x\""]
    );
    let properties: Value = serde_json::from_str(get_cell("dynamicProperties"))?;
    assert_eq!(
        (&properties["locality"], &properties["lat"]),
        (&json!(locality), &json!("50,75"))
    );

    let mut command = cluster.build_command(2, &["import", "-", "--dry-run", "--json"]);
    assert_eq!(get_json(command.write_stdin(content))["row_count"], 7);
    Ok(())
}

#[tokio::test]
async fn manifest_repeats_exactly_its_records_by_a_walk_or_by_reads() -> Result<()> {
    let cluster = start_dated_archive().await?;
    let directory = tempfile::tempdir()?;
    let build_export = |arguments: &str| {
        let mut command = cluster.build_command(1, &["export"]);
        command.args(arguments.split(' ')).current_dir(&directory);
        command
    };
    let first = "--species Vanessa --columns @species --format csv --manifest paper.json";
    let expected = get_stdout(&mut build_export(first));
    assert_failure(&mut build_export(first), 1, "paper.json exists");
    let path = directory.path().join("paper.json");
    let mut manifest: Value = serde_json::from_slice(&std::fs::read(&path)?)?;
    assert_eq!(manifest["record_count"], 3);
    assert_eq!(manifest["query"]["filter"]["species"], json!(["Vanessa"]));

    // Reads by ID take less time than a walk once the archive is much larger than the manifest.
    for count in [1, 500] {
        let sign = |index| sign_record(2, index, NESTED_PAYLOAD.as_bytes());
        save_records(cluster.get_client(0), &Vec::from_iter((0..count).map(sign))).await?;
        let output = get_stdout(&mut build_export("--from-manifest paper.json --format csv"));
        assert_eq!(output, expected);
    }
    manifest["ids"][2] = json!("f".repeat(64));
    std::fs::write(&path, manifest.to_string())?;
    let arguments = "--from-manifest paper.json -o again.csv";
    assert_failure(
        &mut build_export(arguments),
        3,
        "ffff of the manifest does not exist",
    );
    manifest["ids"].as_array_mut().unwrap().pop();
    std::fs::write(&path, manifest.to_string())?;
    assert_failure(
        &mut build_export("--from-manifest paper.json"),
        1,
        "must have 3 distinct IDs",
    );
    Ok(())
}

#[tokio::test]
async fn wide_records_leave_the_usual_columns_to_the_others() -> Result<()> {
    use parquet::file::reader::{FileReader, SerializedFileReader};
    use parquet::record::Field;

    let cluster = TestCluster::start(4).await?;
    let matrix = Value::from_iter((0..1100).map(|index| (format!("taxon {index}"), 0)));
    // The plots are the more frequent records.
    let plots = (0..30).map(|index| sign_record(0, index, matrix.to_string().as_bytes()));
    let observations = (0..10).map(|index| {
        let payload = json!({"species": "Pica pica", format!("field {index}"): 1});
        sign_record(1, index, payload.to_string().as_bytes())
    });
    save_records(
        cluster.get_client(0),
        &Vec::from_iter(plots.chain(observations)),
    )
    .await?;
    let directory = tempfile::tempdir()?;
    let mut command = cluster.build_command(1, &["export", "-o", "all.parquet"]);

    let report = get_json(command.current_dir(&directory));

    assert_eq!(report["unfitting_count"], 30);
    let file = std::fs::File::open(directory.path().join("all.parquet"))?;
    let mut value_counts = std::collections::BTreeMap::<String, usize>::new();
    for row in SerializedFileReader::new(file)?.get_row_iter(None)? {
        for (name, _) in row?.get_column_iter().filter(|it| *it.1 != Field::Null) {
            *value_counts.entry(name.clone()).or_default() += 1;
        }
    }
    let names = ["species", "field 9", "taxon 0", "record_payload_text"];
    assert_eq!(
        names.map(|name| value_counts.get(name).copied()),
        [10, 1, 30, 30].map(Some)
    );
    Ok(())
}

#[tokio::test]
async fn odd_values_become_text_and_are_counted() -> Result<()> {
    let cluster = TestCluster::start(4).await?;
    let records = [
        sign_record(0, 0, br#"{"species":"Pica","n":1e999}"#),
        sign_record(0, i64::MIN / 2, br#"{"n":1}"#),
    ];
    save_records(cluster.get_client(0), &records).await?;
    let directory = tempfile::tempdir()?;
    for name in ["all.jsonl", "all.geojson", "all.parquet"] {
        let mut command = cluster.build_command(1, &["export", "-o", name]);
        assert_eq!(
            get_json(command.current_dir(&directory))["unfitting_count"],
            1,
            "{name}"
        );
    }
    for name in ["all.jsonl", "all.geojson"] {
        let text = std::fs::read_to_string(directory.path().join(name))?;
        assert!(text.contains(r#""species":"Pica","n":"1e999""#), "{text}");
    }
    Ok(())
}

#[tokio::test]
async fn impossible_date_becomes_its_json_text_in_geojson() -> Result<()> {
    let cluster = TestCluster::start(4).await?;
    let record = sign_record(0, 0, br#"{"date":"2024-02-30","end":"2024-02-29"}"#);
    save_records(cluster.get_client(0), &[record]).await?;

    let text = get_stdout(&mut cluster.build_command(1, &["export", "--format=geojson"]));

    assert!(
        text.contains(r#""date":"\"2024-02-30\"","end":"2024-02-29""#),
        "{text}"
    );
    Ok(())
}

#[tokio::test]
async fn point_is_exported_where_the_area_selected_it() -> Result<()> {
    let cluster = TestCluster::start(4).await?;
    let geometry = json!({"type": "Point", "coordinates": [4.35, 50.85]});
    let feature = json!({"type": "Feature", "geometry": geometry, "properties": {"long": 92}});
    let record = sign_record(0, 0, feature.to_string().as_bytes());
    save_records(cluster.get_client(0), &[record]).await?;
    let arguments = ["export", "--area=2.5,49.5,6.4,51.5", "--format=geojson"];

    let text = get_stdout(&mut cluster.build_command(1, &arguments));

    assert_eq!(
        serde_json::from_str::<Value>(&text)?["features"][0]["geometry"],
        geometry
    );
    Ok(())
}
