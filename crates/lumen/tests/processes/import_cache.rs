//! Imports of files that are much smaller than what the author has published.

use std::path::PathBuf;

use anyhow::Result;
use bytes::Bytes;
use serde_json::Value;

use crate::import_export::{build_import, import_content};
use crate::support::*;

const HEADER: &str = "species,date,latitude\n";

/// Publishes 200 rows through peer 0, from `Bird 0,2024-01-31,51.12345` to `Bird 199,...`.
async fn start_cluster_with_rows() -> Result<TestCluster> {
    let cluster = TestCluster::start(4).await?;
    let rows = (0..200).map(|index| format!("Bird {index},2024-01-31,51.12345\n"));
    let table = format!("{HEADER}{}", String::from_iter(rows));
    assert_eq!(import_content(&cluster, 0, &table, &[]), 200);
    Ok(cluster)
}

fn count_new_rows(cluster: &TestCluster, table: &str) -> Value {
    import_content(
        cluster,
        0,
        table,
        &["--dry-run", "--skip-equal-rows", "--append"],
    )
}

fn list_cache_files(cluster: &TestCluster) -> Vec<PathBuf> {
    let directory = cluster.get_data_directory(0);
    (0..16)
        .map(|partition| directory.join(format!("import-cache-{partition:x}")))
        .collect()
}

#[tokio::test]
async fn small_file_is_compared_without_reading_unrelated_records() -> Result<()> {
    let cluster = start_cluster_with_rows().await?;
    // Any read of this record would count it as damaged.
    damage_record(cluster.get_data_directory(0), &Bytes::from("Bird 199"))?;
    for (table, expected_count) in [
        ("species,date,latitude\nBird 7,2024-01-31,51.12345", 0),
        ("species,date,latitude\nBird 7,2024-01-31,52.12345", 1),
        ("species,date,latitude\nBird 7,45323,51.12345", 1),
    ] {
        assert_eq!(count_new_rows(&cluster, table), expected_count, "{table}");
    }
    let rows = (0..5).map(|index| format!("Bird {index},2024-01-31,51.12345\n"));
    assert_failure(
        &mut build_import(
            &cluster,
            0,
            format!("{HEADER}{}", String::from_iter(rows)),
            &["--append"],
        ),
        1,
        "this is not an earlier file",
    );
    let status = cluster.get_client(0).get_status().await?;
    assert_eq!(status.store.damaged_record_count, 0);
    Ok(())
}

#[tokio::test]
async fn result_does_not_depend_on_the_state_of_the_cache() -> Result<()> {
    let cluster = start_cluster_with_rows().await?;
    let payload = r#"{"species": "Stork", "date": "2024-02-13", "latitude": 50}"#;
    get_stdout(cluster.build_command(0, &["put"]).write_stdin(payload));
    let table =
        format!("{HEADER}Stork,2024-02-13,50\nBird 7,2024-01-31,51.12345\nCrane,2024-03-01,49");
    assert_eq!(count_new_rows(&cluster, &table), 1);

    let paths = list_cache_files(&cluster);
    let read_files = || {
        paths
            .iter()
            .map(std::fs::read)
            .collect::<Result<Vec<_>, _>>()
    };
    let faults: [fn(&mut Vec<u8>); 4] = [
        Vec::clear,
        |content| content.truncate(content.len().saturating_sub(1)),
        |content| content.iter_mut().rev().take(6).for_each(|byte| *byte ^= 1),
        |content| content.extend_from_within(..),
    ];
    for apply_fault in faults {
        for (path, mut content) in paths.iter().zip(read_files()?) {
            apply_fault(&mut content);
            std::fs::write(path, content)?;
        }
        assert_eq!(count_new_rows(&cluster, &table), 1);
        let repaired_files = read_files()?;
        assert_eq!(count_new_rows(&cluster, &table), 1);
        assert_eq!(read_files()?, repaired_files);
    }
    Ok(())
}

#[tokio::test]
async fn cached_row_is_new_if_its_record_is_absent_or_the_author_has_changed() -> Result<()> {
    let mut cluster = start_cluster_with_rows().await?;
    let table = format!("{HEADER}Bird 198,2024-01-31,51.12345\nBird 199,2024-01-31,51.12345");
    assert_eq!(count_new_rows(&cluster, &table), 0);
    cluster.get_client(0).set_paused(true).await?;
    damage_record(cluster.get_data_directory(0), &Bytes::from("Bird 199"))?;
    cluster.get_client(0).scrub_store().await?;
    let arguments = ["--dry-run", "--duplicate-check=local", "--skip-equal-rows"];
    assert_eq!(import_content(&cluster, 0, &table, &arguments), 1);

    cluster.copy_author_key(1, 0).await?;
    assert_eq!(import_content(&cluster, 0, &table, &arguments), 2);
    Ok(())
}
