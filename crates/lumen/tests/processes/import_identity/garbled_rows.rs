//! A file that was published in a wrong reading, and is imported again in the right one.

use super::*;

#[tokio::test]
async fn rows_that_were_split_at_another_separator_cause_a_question() {
    let cluster = TestCluster::start(4).await.unwrap();
    let content = "species;weight, g\nHeron;17,5\nStork;18,5\nCrane;19,5\n";
    assert_eq!(
        import_content(&cluster, 0, content, &["--separator=comma"]),
        3
    );
    assert_failure(
        &mut build_import(&cluster, 0, content, &["--separator=semicolon"]),
        1,
        "--similar-rows",
    );
}

#[tokio::test]
async fn row_with_the_header_or_quotes_of_release_0_2_causes_a_question() -> Result<()> {
    let cluster = TestCluster::start(4).await?;
    for (published_row, table) in [
        (
            r#"{"species":"Heron","1":"4","2":"9"}"#,
            "species,Plot 01,Plot 02\nHeron,4,9\n",
        ),
        (
            r#"{"species":"\"Stork\"","count":"\"2\""}"#,
            "species,count\nStork,2\n",
        ),
    ] {
        import_content(&cluster, 0, published_row, &[]);
        assert_failure(
            &mut build_import(&cluster, 0, table, &[]),
            1,
            "--similar-rows",
        );
    }
    Ok(())
}
