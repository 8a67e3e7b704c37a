//! A row is skipped only if it contradicts no value of a published row, and no repeat is silent.

use super::*;

const SKIP: &[&str] = &["--similar-rows=skip"];

fn format_table(header: &str, row_count: usize, format_row: impl Fn(usize) -> String) -> String {
    format!(
        "{header}\n{}\n",
        Vec::from_iter((0..row_count).map(format_row)).join("\n")
    )
}

#[tokio::test]
async fn row_with_another_day_second_or_century_is_not_skipped() -> Result<()> {
    let cluster = TestCluster::start(4).await?;
    for (species, earlier_date, new_date) in [
        ("Heron", "2024-03-04", "03/04/2024"),
        ("Stork", "2024-04-14 06:30:10", "14/04/2024 06:30:50"),
        ("Crane", "1924-04-14", "14/04/2024"),
    ] {
        import_content(
            &cluster,
            0,
            &format!("species,date\n{species},{earlier_date}\n"),
            &[],
        );
        let table = format!("species,date\n{species},{new_date}\n{species},13/04/2024\n");
        assert_eq!(import_content(&cluster, 0, &table, SKIP), 2, "{table}");
    }
    Ok(())
}

#[tokio::test]
async fn changed_table_causes_a_question_and_then_adds_only_its_new_row() -> Result<()> {
    let cluster = TestCluster::start(4).await?;
    // The header and the cells of the published table, of the changed table, and of its new row.
    for (case_index, (header, cells, new_header, new_cells, last_cells)) in [
        (
            "site,count",
            "Pond,2",
            "site,count,weather",
            "Pond,2,sun",
            "Pond,2,sun",
        ),
        (
            "site,lat",
            "Pond,51.123456",
            "site,lat",
            "Pond,51.12",
            "Pond,51.123456",
        ),
        (
            "site,observer",
            "Pond,Ann",
            "site,observer",
            "Pond,",
            "Pond,Ann",
        ),
        ("site,lat,lon", "Pond,51.1,3.7", "site", "Pond", "Pond"),
        (
            "site",
            "Pond",
            "site,lat,lon",
            "Pond,51.1,3.7",
            "Pond,51.1,3.7",
        ),
        ("site,count", "Pond,2", "locality,total", "Pond,2", "Pond,2"),
    ]
    .into_iter()
    .enumerate()
    {
        let create_table = |header, cells| {
            format_table(&format!("species,{header}"), 20, |index| {
                format!("Bird {case_index}-{index},{cells}")
            })
        };
        assert_eq!(
            import_content(&cluster, 0, &create_table(header, cells), &[]),
            20
        );
        let table = format!(
            "{}Bird {case_index}-20,{last_cells}\n",
            create_table(new_header, new_cells)
        );
        assert_failure(
            &mut build_import(&cluster, 0, &*table, &[]),
            1,
            "(such rows: 20)",
        );
        for expected in [1, 0] {
            assert_eq!(
                import_content(&cluster, 0, &table, SKIP),
                expected,
                "{table}"
            );
        }
    }
    Ok(())
}

#[tokio::test]
async fn measurement_without_trailing_zeros_is_no_rounded_form_of_another() -> Result<()> {
    let cluster = TestCluster::start(4).await?;
    for weights in [["17.3", "18.6", "19.7"], ["17", "21.2", "22.4"]] {
        let table = format_table("species,weight", 3, |index| {
            format!("Tit,{}", weights[index])
        });
        assert_eq!(import_content(&cluster, 0, &table, &[]), 3);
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
    let row = create_row(r#""site":"Liège","count":1,"weather":"sun""#);
    assert_failure(
        &mut build_import(&cluster, 0, row, &[]),
        1,
        "--similar-rows",
    );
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
#[should_panic(expected = "the second visit's rows are skipped")]
async fn known_issue_separate_list_at_the_same_path_counts_as_an_extension() {
    let cluster = TestCluster::start(4).await.unwrap();
    assert!(
        is_extension_questioned(&cluster, 0, 1, "1"),
        "the second visit's rows are skipped"
    );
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
