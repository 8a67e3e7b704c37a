//! A file that was published with a wrong separator, and is imported again with the right one.

use super::*;

#[tokio::test]
#[should_panic(expected = "the rows are published again")]
async fn known_issue_garbled_rows_are_published_again_without_a_question() {
    let cluster = TestCluster::start(4).await.unwrap();
    let content = "species;weight, g\nHeron;17,5\nStork;18,5\nCrane;19,5\n";
    assert_eq!(
        import_content(&cluster, 0, content, &["--separator=comma"]),
        3
    );
    let output = build_import(&cluster, 0, content, &["--separator=semicolon"])
        .output()
        .unwrap();
    assert!(!output.status.success(), "the rows are published again");
}
