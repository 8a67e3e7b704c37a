//! A file that was published with a wrong separator, and is imported again with the right one.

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
