//! Imports without a dataset, which are compared with all rows of the author.

use super::*;

fn format_table(header: &str, row_count: usize, format_row: impl Fn(usize) -> String) -> String {
    format!(
        "{header}\n{}\n",
        Vec::from_iter((0..row_count).map(format_row)).join("\n")
    )
}

#[tokio::test]
async fn rows_with_published_keys_are_omitted_only_after_an_answer() -> Result<()> {
    let cluster = TestCluster::start(4).await?;
    let monday = "occurrenceID,species,site,date\n1,Coot,Pond,2024-05-06\n";
    assert_eq!(import_content(&cluster, 0, monday, &[]), 1);
    let tuesday = monday.replace("05-06", "05-07");
    assert_failure(
        &mut build_import(&cluster, 0, &*tuesday, &[]),
        1,
        "--append",
    );
    for (argument, expected) in [("--append", 0), ("--dataset=tuesday", 1)] {
        assert_eq!(import_content(&cluster, 0, &tuesday, &[argument]), expected);
    }
    Ok(())
}

#[tokio::test]
async fn nested_objects_are_compared_by_their_members() -> Result<()> {
    let cluster = TestCluster::start(4).await?;
    let create_row = |members| format!(r#"{{"type":"Feature","properties":{{{members}}}}}"#);
    for (members, expected) in [
        (r#""site":"Liège","count":1"#, 1),
        (r#""count":1,"note":null,"site":"Li\u00e8ge""#, 0),
        (r#""site":"Liège","count":2"#, 1),
    ] {
        assert_eq!(
            import_content(&cluster, 0, &create_row(members), &["--skip-equal-rows"]),
            expected
        );
    }
    Ok(())
}

#[tokio::test]
async fn undated_file_that_contains_another_one_causes_a_question() -> Result<()> {
    let (cluster, directory) = (TestCluster::start(4).await?, tempfile::tempdir()?);
    let create_table = |row_count| {
        format_table("start,species", row_count, |index| {
            format!("08:00,Bird {index}")
        })
    };
    for (peer_index, row_count) in [3, 150].into_iter().enumerate() {
        import_content(&cluster, peer_index, &create_table(row_count), &[]);
        let path = directory.path().join("tuesday.csv");
        std::fs::write(&path, create_table(row_count + 1))?;
        assert_failure(
            cluster.build_command(peer_index, &["import"]).arg(path),
            1,
            "--skip-equal-rows",
        );
    }
    Ok(())
}

/// Imports `row_count` rows that end with `cell`, and then at the same path those and one more.
fn is_extension_questioned(
    cluster: &TestCluster,
    peer_index: usize,
    row_count: usize,
    cell: &str,
) -> bool {
    let create_table = |row_count| {
        format_table("species,value", row_count, |index| {
            format!("Bird {index},{cell}")
        })
    };
    for expected in [row_count, 0] {
        assert_eq!(
            import_content(cluster, peer_index, &create_table(row_count), &[]),
            expected
        );
    }
    let output = build_import(cluster, peer_index, create_table(row_count + 1), &[])
        .output()
        .unwrap();
    let is_questioned = String::from_utf8_lossy(&output.stderr).contains("--skip-equal-rows");
    assert_ne!(output.status.success(), is_questioned, "{output:?}");
    is_questioned
}

#[tokio::test]
async fn short_file_that_grows_at_its_path_causes_no_question() -> Result<()> {
    let cluster = TestCluster::start(4).await?;
    for (peer_index, cell) in ["17.5.24", "2024:05:17 06:30:00", "1714521600"]
        .into_iter()
        .enumerate()
    {
        assert!(
            !is_extension_questioned(&cluster, peer_index, 40, cell),
            "{cell}"
        );
    }
    Ok(())
}

#[tokio::test]
async fn skipped_lines_and_a_source_publish_only_some_equal_rows() -> Result<()> {
    let cluster = TestCluster::start(4).await?;
    import_content(
        &cluster,
        0,
        "species,count\nHeron,1\nStork,2\nSwan,3\n",
        &[],
    );
    let table = "species,count\nHeron,1\nStork,2\nCoot,4\n";
    assert_failure(
        &mut build_import(&cluster, 0, table, &[]),
        1,
        "(such rows: 2)",
    );
    for expected in [2, 0] {
        assert_eq!(
            import_content(&cluster, 0, table, &["--skip-lines=2", "--source=Tuesday"]),
            expected
        );
    }
    let lines = crate::import_export::export_lines(&cluster, 0, &[]);
    let mut species = Vec::from_iter(
        lines
            .iter()
            .filter_map(|line| line["payload"]["species"].as_str()),
    );
    species.sort_unstable();
    assert_eq!(species, ["Coot", "Heron", "Stork", "Stork", "Swan"]);
    Ok(())
}
