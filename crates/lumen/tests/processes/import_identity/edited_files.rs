//! Edits that change no value publish no row again, and a second table omits none.

use super::*;

const SKIP: &[&str] = &["--similar-rows=skip"];
const HEADER: &str = "date,species,site,count,sex";
const ROW: &str = "DATE,SPECIES,Wood,COUNT,m";

fn format_rows(template: &str, year: usize, row_count: usize) -> String {
    String::from_iter((0..row_count).map(|index| {
        format!("{template}\n")
            .replace("DATE", &format!("{year}-05-{:02}", index % 28 + 1))
            .replace("SPECIES", ["Tit", "Magpie", "Owl"][index % 3])
            .replace("COUNT", &(index % 5 + 1).to_string())
    }))
}

#[tokio::test]
async fn combined_column_edits_cause_a_question() -> Result<()> {
    let cluster = TestCluster::start(6).await?;
    let cases = [
        // With 100 other rows, the cache selects the records to compare.
        (
            "taxon,day,locality,total,gender",
            "SPECIES,DATE,Wood,COUNT,m",
            100,
            0,
        ),
        (
            "taxon,day,locality,total,sex",
            "SPECIES,DATE,Wood,COUNT,m",
            30,
            25,
        ),
        (
            "date,taxon,site,count,sex,lat,lon",
            "DATE,SPECIES,Wood,COUNT,m,51.2,4.4",
            30,
            0,
        ),
        ("day,taxon,locality,total,sex", ROW, 30, 25),
        (
            "day,taxon,locality,total",
            "DATE,SPECIES,Wood,COUNT",
            100,
            0,
        ),
        (
            "date,species,site,count,sex,lat,lon,observer",
            "DATE,SPECIES,Wood,COUNT,m,51.2,4.4,Ann",
            30,
            25,
        ),
    ];
    for (peer_index, (header, template, other_count, new_count)) in cases.into_iter().enumerate() {
        for (year, row_count) in [(2023, other_count), (2024, 20)] {
            let table = format!("{HEADER}\n{}", format_rows(ROW, year, row_count));
            assert_eq!(import_content(&cluster, peer_index, &table, &[]), row_count);
        }
        let table = format!(
            "{header}\n{}{}",
            format_rows(template, 2024, 20),
            format_rows(template, 2025, new_count)
        );
        assert_failure(
            &mut build_import(&cluster, peer_index, &*table, &[]),
            1,
            "(such rows: 20)",
        );
        assert_eq!(
            import_content(&cluster, peer_index, &table, SKIP),
            new_count,
            "{header}"
        );
    }
    Ok(())
}

#[tokio::test]
async fn partial_dates_are_found_among_many_records() -> Result<()> {
    let cluster = TestCluster::start(4).await?;
    let create_table = |is_partial| {
        let rows = (10..30).map(|day| match is_partial {
            true => format!("Wren,{day}-May\n"),
            false => format!("Wren,2024-05-{day}\n"),
        });
        format!("species,date\n{}", String::from_iter(rows))
    };
    for (peer_index, is_partial) in [false, true].into_iter().enumerate() {
        import_content(
            &cluster,
            peer_index,
            &format!("{HEADER}\n{}", format_rows(ROW, 2023, 50)),
            &[],
        );
        assert_eq!(
            import_content(&cluster, peer_index, &create_table(is_partial), &[]),
            20
        );
        assert_eq!(
            import_content(&cluster, peer_index, &create_table(!is_partial), SKIP),
            0
        );
    }
    Ok(())
}

#[tokio::test]
async fn second_table_of_a_text_file_is_no_extension_of_the_first() -> Result<()> {
    let cluster = TestCluster::start(4).await?;
    let table = "species,count\nFrog,1\nToad,2\n";
    let content = format!("{table}\n{table}Newt,1\n");
    assert_eq!(import_content(&cluster, 0, &content, &["--last-line=3"]), 2);
    assert_failure(
        &mut build_import(&cluster, 0, content, &["--header-line=5"]),
        1,
        "--skip-equal-rows",
    );
    Ok(())
}

#[tokio::test]
async fn counts_of_other_species_are_not_renamed_columns() -> Result<()> {
    let cluster = TestCluster::start(4).await?;
    for (names, modulus) in [("Robin,Wren,Magpie", 4), ("Peacock,Comma,Ringlet", 7)] {
        let rows =
            (1..=28).map(|day| format!("Garden,Ann,2024-05-{day:02},0,0,{}\n", day % modulus));
        let table = format!("site,observer,date,{names}\n{}", String::from_iter(rows));
        assert_eq!(import_content(&cluster, 0, &table, SKIP), 28, "{names}");
    }
    Ok(())
}

#[tokio::test]
async fn history_entry_without_a_header_line_matches_a_table_below_a_title() -> Result<()> {
    let cluster = TestCluster::start(4).await?;
    let table = "species,count\nFrog,1\nToad,2\n";
    assert_eq!(import_content(&cluster, 0, table, &[]), 2);
    let content = format!("Pond survey\n{table}Newt,1\n");
    assert_eq!(
        import_content(&cluster, 0, &content, &["--header-line=2"]),
        1
    );
    Ok(())
}

#[tokio::test]
async fn dates_without_their_times_are_found_among_many_records() -> Result<()> {
    let cluster = TestCluster::start(4).await?;
    let create_table =
        |template, year, row_count| format!("{HEADER}\n{}", format_rows(template, year, row_count));
    let timed_row = "DATE 06:30,SPECIES,Wood,COUNT,m";
    for (peer_index, [first, second]) in
        [[ROW, timed_row], [timed_row, ROW]].into_iter().enumerate()
    {
        for table in [create_table(ROW, 2023, 50), create_table(first, 2024, 20)] {
            import_content(&cluster, peer_index, &table, &[]);
        }
        let mut command = build_import(&cluster, peer_index, create_table(second, 2024, 20), &[]);
        assert_failure(&mut command, 1, "(such rows: 20)");
    }
    Ok(())
}
