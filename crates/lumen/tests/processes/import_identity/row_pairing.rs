//! Each published row is paired with its own counterpart in a file, and with no unrelated row.

use super::*;

const SKIP: &[&str] = &["--similar-rows=skip"];

#[tokio::test]
async fn changed_rows_with_blank_cells_are_not_repeated() -> Result<()> {
    let create_table = |header: &str, suffix: &str| {
        let rows = (0..324).map(|index| {
            format!(
                "{},Oak,Ann,{},{},{},{}{suffix}\n",
                ["Owl", "Wren", "Crow", "Tit"][index / 81],
                index / 27 % 3 + 1,
                ["m", "f", ""][index / 9 % 3],
                ["adult", "juv", ""][index / 3 % 3],
                ["singing", "flying", ""][index % 3]
            )
        });
        format!("{header}\n{}", String::from_iter(rows))
    };
    let table = create_table("species,site,observer,count,sex,age,activity", "");
    let cluster = TestCluster::start(4).await?;
    assert_eq!(import_content(&cluster, 0, &table, &[]), 324);
    for (header, suffix) in [
        ("taxon,site,observer,count,sex,age,activity", ""),
        (
            "species,site,observer,count,sex,age,activity,country",
            ",BE",
        ),
    ] {
        assert_eq!(
            import_content(&cluster, 0, &create_table(header, suffix), SKIP),
            0,
            "{header}"
        );
    }
    Ok(())
}

#[tokio::test]
async fn observations_are_not_paired_with_a_site_list() -> Result<()> {
    let cluster = TestCluster::start(4).await?;
    let mut sites = String::from("site,lat,lon\n");
    let mut observations = String::from("site,lat,lon,date,species,count\n");
    for index in 1..=5 {
        let site = format!("Plot {index},51.{index},4.{index}");
        sites += &format!("{site}\n");
        observations.extend(
            ["Owl", "Wren", "Crow"].map(|species| format!("{site},2024-05-17,{species},2\n")),
        );
    }
    assert_eq!(import_content(&cluster, 0, &sites, &[]), 5);
    assert_eq!(import_content(&cluster, 0, &observations, SKIP), 15);
    Ok(())
}

#[tokio::test]
async fn count_in_another_column_is_a_new_row() -> Result<()> {
    let cluster = TestCluster::start(4).await?;
    for (first, second) in [("Oak,2,", "Elm,,1"), ("Oak,,3", "Ash,1,")] {
        let table = format!(
            "date,observer,site,robin,wren\n2024-05-01,Ann,{first}\n2024-05-01,Ann,{second}\n"
        );
        assert_eq!(import_content(&cluster, 0, &table, SKIP), 2);
    }
    Ok(())
}

#[tokio::test]
async fn edited_row_with_a_cleared_and_a_filled_cell_is_similar() -> Result<()> {
    let cluster = TestCluster::start(4).await?;
    let create_table = |cells: &str| {
        format!(
            "date,site,species,count,sex,age\n2024-05-01,Oak,Owl,1,f,adult\n\
             2024-05-01,Elm,Wren,2,,juv\n2024-05-02,Ash,Crow,3,{cells}\n2024-05-02,Ash,Tit,3,,juv\n"
        )
    };
    assert_eq!(import_content(&cluster, 0, &create_table("m,"), &[]), 4);
    let edited_table = create_table(",adult").replace("Tit,3,,juv", "Tit,3,f,");
    assert_eq!(import_content(&cluster, 0, &edited_table, SKIP), 0);
    Ok(())
}

#[tokio::test]
async fn ties_may_be_rounded_in_either_direction() -> Result<()> {
    let cluster = TestCluster::start(4).await?;
    for (masses, expected) in [
        (["10.25", "10.34", "11.05", "11.15", "11.25", "11.34"], 6),
        (["10.2", "10.3", "11.0", "11.1", "11.2", "11.3"], 0),
    ] {
        let rows = String::from_iter(masses.map(|mass| format!("Owl,{mass}\n")));
        assert_eq!(
            import_content(&cluster, 0, &format!("species,mass\n{rows}"), SKIP),
            expected
        );
    }
    Ok(())
}

#[tokio::test]
#[should_panic(expected = "the observations are omitted")]
async fn known_issue_one_observation_per_listed_site_counts_as_added_columns() {
    let cluster = TestCluster::start(4).await.unwrap();
    let create_table = |names, cells| {
        let rows = (1..=5).map(|index| format!("Plot {index},51.{index},4.{index}{cells}\n"));
        format!("site,lat,lon{names}\n{}", String::from_iter(rows))
    };
    import_content(&cluster, 0, &create_table("", ""), &[]);
    let table = create_table(",date,species,count", ",2024-05-17,Owl,2");
    assert_eq!(
        import_content(&cluster, 0, &table, SKIP),
        5,
        "the observations are omitted"
    );
}
