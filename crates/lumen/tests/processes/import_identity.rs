//! Which rows and files an import takes as published, and what its preview then shows.

mod datasets;
mod standard_input;
mod workbooks;

use anyhow::Result;
use serde_json::json;

use crate::import_export::{build_import, import_content};
use crate::support::*;

#[tokio::test]
async fn rows_that_differ_in_symbols_or_case_of_names_are_new() -> Result<()> {
    let cluster = TestCluster::start(4).await?;
    for (index, names) in [
        "♂,♀",
        "<5 m,>5 m",
        "cover %,cover #",
        "Rh+,Rh-",
        "1.5 m,15 m",
        "ไก่,ไก",
    ]
    .iter()
    .enumerate()
    {
        for counts in ["3,0", "0,3"] {
            let table = format!("species,{names}\nBird {index},{counts}\n");
            assert_eq!(
                import_content(&cluster, 0, &table, &["--append"]),
                1,
                "{table}"
            );
        }
    }
    for table in [
        "species,♂\nTeal,1\n",
        "species,♀\nTeal,1\n",
        "species,sex\nSwan,♂\n",
        "species,sex\nSwan,♀\n",
        "species,count\nCoot,<5\n",
        "species,count\nCoot,>5\n",
        "species,M,m\nStork,3,0\n",
        "species,M,m\nStork,0,3\n",
        "species,date\nCrane,2024-01-02\n",
        "species,date\nCrane,2024-02-01\n",
        "species,date\nCrane,1924-02-01\n",
        "species,time\nOwl,2024-01-02T06:30:10\n",
        "species,time\nOwl,2024-01-02T06:30:20\n",
    ] {
        assert_eq!(
            import_content(&cluster, 0, table, &["--append"]),
            1,
            "{table}"
        );
    }
    Ok(())
}

#[tokio::test]
async fn preview_shows_the_new_rows_with_their_timestamps() -> Result<()> {
    let cluster = TestCluster::start(4).await?;
    let rows = (1..=9).map(|day| format!("Heron,2024,1,{day},1\n"));
    let table = format!("species,year,month,day,count\n{}", String::from_iter(rows));
    let arguments = [
        "--timestamp-column=year,month,day",
        "--undated-rows=signing-time",
    ];
    assert_eq!(import_content(&cluster, 0, &table, &arguments), 9);
    let extended = format!("{table}Heron,2024,1,9,1\nStork,,,,2\n");
    let preview = get_json(build_import(&cluster, 0, &*extended, &arguments).arg("--dry-run"));
    assert_eq!(
        preview["first_rows"],
        json!([["Heron", "2024", "1", "9", "1"], ["Stork", "", "", "", "2"]])
    );
    assert_eq!(
        preview["first_row_locations"],
        json!(["line 11", "line 12"])
    );
    assert_eq!(
        preview["first_row_timestamps"],
        json!(["2024-01-09T00:00:00.000001Z", null])
    );
    let text = get_stdout(build_import(&cluster, 0, &*extended, &arguments).arg("--dry-run"));
    for expected in [
        "The header is line 1",
        "Timestamps: from columns",
        "line 12, timestamp at publication: Stork",
    ] {
        assert!(text.contains(expected), "expected {expected:?} in {text}");
    }
    assert_eq!(import_content(&cluster, 0, &extended, &arguments), 2);
    for (since, expected) in [("2024-01-09T00:00:00.000001Z", 2), ("2025-01-01", 1)] {
        let exported = get_stdout(&mut cluster.build_command(1, &["export", "--since", since]));
        assert_eq!(exported.lines().count(), expected);
    }
    Ok(())
}
