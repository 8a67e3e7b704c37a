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
