//! Which rows of a workbook an import takes as published.

use std::io::{Cursor, Write};

use anyhow::Result;

use crate::import_export::{build_import, import_content};
use crate::support::*;

/// Each sheet has a name and the values of its column `cover`, which has the format `0 %`.
fn create_workbook(sheets: &[(&str, &[f64])]) -> Result<Vec<u8>> {
    const TYPES: &str = "http://schemas.openxmlformats.org/officeDocument/2006/relationships";
    let mut writer = zip::ZipWriter::new(Cursor::new(Vec::new()));
    let mut add_entry = |path: &str, xml: String| {
        writer.start_file(path, zip::write::SimpleFileOptions::default())?;
        anyhow::Ok(writer.write_all(xml.as_bytes())?)
    };
    let [species, cover, plant] = ["species", "cover", "Poa"]
        .map(|text| format!(r#"<c t="inlineStr"><is><t>{text}</t></is></c>"#));
    let (mut entries, mut relationships) = (String::new(), String::new());
    for (name, values) in sheets {
        entries += &format!(r#"<sheet name="{name}" r:id="{name}"/>"#);
        relationships += &format!(
            r#"<Relationship Id="{name}" Type="{TYPES}/worksheet" Target="worksheets/{name}.xml"/>"#
        );
        let format_row = |value| format!(r#"<row>{plant}<c s="1"><v>{value}</v></c></row>"#);
        let rows = String::from_iter(values.iter().map(format_row));
        add_entry(
            &format!("xl/worksheets/{name}.xml"),
            format!(
                "<worksheet><sheetData><row>{species}{cover}</row>{rows}</sheetData></worksheet>"
            ),
        )?;
    }
    add_entry(
        "_rels/.rels",
        format!(
            r#"<Relationships><Relationship Id="r" Type="{TYPES}/officeDocument" Target="xl/workbook.xml"/></Relationships>"#
        ),
    )?;
    add_entry(
        "xl/workbook.xml",
        format!(r#"<workbook xmlns:r="{TYPES}"><sheets>{entries}</sheets></workbook>"#),
    )?;
    add_entry(
        "xl/_rels/workbook.xml.rels",
        format!("<Relationships>{relationships}</Relationships>"),
    )?;
    let styles = r#"<styleSheet><numFmts><numFmt numFmtId="164" formatCode="0\ %"/></numFmts>
        <cellXfs><xf numFmtId="0"/><xf numFmtId="164"/></cellXfs></styleSheet>"#;
    add_entry("xl/styles.xml", styles.into())?;
    Ok(writer.finish()?.into_inner())
}

#[track_caller]
fn assert_question(mut command: assert_cmd::Command, expected: &str) {
    let output = command.assert().code(1).get_output().clone();
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(message.contains(expected), "{message}");
}

#[tokio::test]
async fn rows_with_the_cell_texts_of_release_0_2_cause_a_question() -> Result<()> {
    let cluster = TestCluster::start(4).await?;
    import_content(&cluster, 0, "species,cover\nPoa,0.25\nPoa,0.5\n", &[]);
    let workbook = create_workbook(&[("Plots", &[0.25, 0.75, 0.5])])?;
    assert_question(
        build_import(&cluster, 0, workbook.clone(), &[]),
        "--similar-rows",
    );
    for expected in [1, 0] {
        let mut command = build_import(&cluster, 0, workbook.clone(), &["--similar-rows=skip"]);
        assert_eq!(get_json(&mut command)["new_count"], expected);
    }
    Ok(())
}

#[tokio::test]
async fn equal_rows_in_another_sheet_cause_a_question() -> Result<()> {
    let cluster = TestCluster::start(4).await?;
    let workbook = create_workbook(&[("North", &[0.1, 0.2]), ("South", &[0.1, 0.2, 0.3])])?;
    let import_sheet = |name| build_import(&cluster, 0, workbook.clone(), &["--table", name]);
    for expected in [2, 0] {
        assert_eq!(get_json(&mut import_sheet("North"))["new_count"], expected);
    }
    assert_question(import_sheet("South"), "--skip-equal-rows");
    Ok(())
}

#[tokio::test]
async fn answer_about_cell_texts_of_release_0_2_applies_to_the_same_rows() -> Result<()> {
    let cluster = TestCluster::start(4).await?;
    import_content(&cluster, 0, "species,cover\nPoa,0.25\nPoa,0.125\n", &[]);
    let build_command = |values: &[f64], options: &[&str]| {
        let workbook = create_workbook(&[("Plots", values)]).unwrap();
        build_import(&cluster, 0, workbook, options)
    };
    let import_values = |values: &[f64], options: &[&str]| {
        get_json(&mut build_command(values, options))["new_count"].take()
    };
    import_values(&[0.25, 0.5], &["--similar-rows=skip", "--dry-run"]);
    assert_question(build_command(&[0.25, 0.5], &[]), "--similar-rows");
    assert_eq!(import_values(&[0.25, 0.5], &["--similar-rows=skip"]), 1);
    let values = [0.5, 0.25, 0.75];
    for expected in [1, 0] {
        assert_eq!(import_values(&values, &[]), expected);
    }
    assert_question(
        build_command(&[0.5, 0.25, 0.75, 0.125], &[]),
        "--similar-rows",
    );
    assert_question(build_command(&[0.25, 0.9], &[]), "--skip-equal-rows");
    assert_eq!(import_values(&values, &["--similar-rows=publish"]), 1);
    Ok(())
}
