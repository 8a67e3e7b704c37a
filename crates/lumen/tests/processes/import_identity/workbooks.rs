//! Which rows of a workbook an import takes as published.

use std::io::{Cursor, Write};

use anyhow::Result;

use crate::import_export::build_import;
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
