//! XLSX workbooks.

use super::*;

/// The indexes are the values of the attribute `s` of a cell.
const NUMBER_FORMAT_IDS: [u32; 6] = [0, 14, 22, 20, 9, 164];

/// A sheet has the attributes of its entry in the workbook, and its XML.
pub fn create_workbook(sheets: &[(&str, &str)]) -> Vec<u8> {
    create_workbook_with_files(sheets, Vec::new())
}

pub fn create_workbook_with_files(
    sheets: &[(&str, &str)],
    mut files: Vec<(String, String)>,
) -> Vec<u8> {
    const TYPES: &str = "http://schemas.openxmlformats.org/officeDocument/2006/relationships";
    let format_all =
        |format: &dyn Fn(usize) -> String| String::from_iter((0..sheets.len()).map(format));
    let entries = format_all(&|index| {
        format!(
            r#"<sheet {} sheetId="{index}" r:id="r{index}"/>"#,
            sheets[index].0
        )
    });
    let relationships = format_all(&|index| {
        format!(
            r#"<Relationship Id="r{index}" Type="{TYPES}/worksheet" Target="worksheets/s{index}.xml"/>"#
        )
    });
    let styles = NUMBER_FORMAT_IDS
        .map(|id| format!(r#"<xf numFmtId="{id}"/>"#))
        .concat();
    files.extend([
        (
            "_rels/.rels".into(),
            format!(
                r#"<Relationships><Relationship Id="r" Type="{TYPES}/officeDocument" Target="xl/workbook.xml"/></Relationships>"#
            ),
        ),
        (
            "xl/workbook.xml".into(),
            format!(r#"<workbook xmlns:r="{TYPES}"><sheets>{entries}</sheets></workbook>"#),
        ),
        (
            "xl/_rels/workbook.xml.rels".into(),
            format!("<Relationships>{relationships}</Relationships>"),
        ),
        (
            "xl/styles.xml".into(),
            format!(
                r#"<styleSheet><numFmts><numFmt numFmtId="164" formatCode="000"/></numFmts><cellXfs>{styles}</cellXfs></styleSheet>"#
            ),
        ),
    ]);
    for (index, (_, xml)) in sheets.iter().enumerate() {
        files.push((
            format!("xl/worksheets/s{index}.xml"),
            format!("<worksheet>{xml}</worksheet>"),
        ));
    }
    create_archive(&Vec::from_iter(
        files
            .iter()
            .map(|(path, xml): &(String, _)| (path.as_str(), xml.as_bytes())),
    ))
}

/// Each line is a row, with commas between cells. A cell is text, a number, or its XML.
pub fn create_sheet(table: &str) -> String {
    let create_cell = |text: &str| match text.parse::<f64>() {
        _ if text.starts_with('<') => text.into(),
        Ok(_) => format!("<c><v>{text}</v></c>"),
        Err(_) => format!(r#"<c t="inlineStr"><is><t>{text}</t></is></c>"#),
    };
    let rows = table.lines().zip(1..).map(|(line, number)| {
        format!(
            r#"<row r="{number}">{}</row>"#,
            String::from_iter(line.split(',').map(create_cell))
        )
    });
    format!("<sheetData>{}</sheetData>", String::from_iter(rows))
}

fn create_single_sheet(xml: &str) -> Vec<u8> {
    create_workbook(&[(r#"name="Birds""#, xml)])
}

#[test]
fn typed_cells_become_unambiguous_text() {
    for (cell, expected) in [
        (r#"<c s="1"><v>45322</v></c>"#, "2024-01-31"),
        (
            r#"<c s="2"><v>45322.270833333336</v></c>"#,
            "2024-01-31 06:30",
        ),
        (r#"<c s="3"><v>0.65277777777777779</v></c>"#, "15:40"),
        (r#"<c s="4"><v>0.07</v></c>"#, "7%"),
        (r#"<c s="5"><v>7</v></c>"#, "007"),
        (r#"<c t="b"><v>1</v></c>"#, "TRUE"),
        ("<c><f>0.1+0.2</f><v>0.30000000000000004</v></c>", "0.3"),
        ("51.123456789", "51.123456789"),
        ("123456789012345", "123456789012345"),
    ] {
        let workbook = create_single_sheet(&create_sheet(&format!("a,b\nx,{cell}")));
        assert_payloads(workbook, "", &[&format!(r#"{{"a":"x","b":"{expected}"}}"#)]);
    }
    let workbook = create_single_sheet(&create_sheet("a,b\nx,<c><f>1+1</f><v></v></c>"));
    assert_error(workbook, "", "row 2 has a formula without a result");
}

#[test]
fn titles_totals_and_merged_cells_are_read_as_displayed() {
    let sheet =
        create_sheet("Spring survey\n\nsite,species,count\nPond,Heron,1\n,Stork,2\nTotal,,3");
    let workbook = create_single_sheet(&format!(
        r#"{sheet}<mergeCells><mergeCell ref="A1:C1"/><mergeCell ref="A4:A5"/></mergeCells>"#
    ));
    assert_error(&workbook, "", "row 6: the row looks like a total");
    let preview = get_preview(&workbook, "--skip-lines 6");
    assert_eq!(
        preview.first_rows,
        [["Pond", "Heron", "1"], ["Pond", "Stork", "2"]]
    );
    assert_eq!(preview.header_line, Some(3));
}

#[test]
fn hidden_columns_and_rows_are_private() {
    let sheet = create_sheet("species,latitude\nHeron,10.1\nEagle,10.2")
        .replace(r#"r="3""#, r#"r="3" hidden="1""#);
    let workbook = create_single_sheet(&format!(
        r#"<cols><col min="2" max="2" hidden="1"/></cols>{sheet}"#
    ));
    assert_error(
        &workbook,
        "--private-rows drop",
        "row 2: column \"latitude\" has a value, and is hidden",
    );
    assert_error(
        &workbook,
        "--private-columns drop",
        "row 3 is marked private: it is hidden",
    );
    assert_payloads(
        &workbook,
        "--private-columns drop --private-rows drop",
        &[r#"{"species":"Heron"}"#],
    );
}

#[test]
fn one_of_several_visible_sheets_must_be_selected() {
    let [birds, sites] = ["species,count\nHeron,1", "site,area\nPond,2"].map(create_sheet);
    let notes = create_sheet("Read me\nCounts are of adults.");
    let mut sheets = vec![
        (r#"name="Notes""#, &*notes),
        (r#"name="Empty""#, "<sheetData/>"),
        (r#"name="Lists" state="hidden""#, &sites),
        (r#"name="Birds""#, &birds),
    ];
    let preview = get_preview(create_workbook(&sheets), "");
    assert_eq!(preview.first_rows, [["Heron", "1"]]);
    assert_note(
        &preview,
        r#"Table "Lists": not published because it is hidden"#,
    );
    assert_error(
        create_workbook(&sheets),
        "--table Lists",
        "is marked private",
    );
    sheets.extend([(r#"name="Sites""#, &*sites), (r#"name="Private""#, &birds)]);
    let workbook = create_workbook(&sheets);
    assert_error(&workbook, "", "pass --table Birds --table Sites");
    assert_error(&workbook, "--table Birds --table Site", "the tables are");
    assert_error(&workbook, "--table Private", "is marked private");
    assert_eq!(
        get_preview(&workbook, "--table Birds --table Sites").row_count,
        2
    );
}

#[test]
fn mark_in_a_comment_applies_to_its_row_column_or_table() {
    let sheet = create_sheet("Survey\nspecies,latitude\nHeron,10.1\nEagle,10.2");
    let create_commented_sheet = |kind: &str, comment: String| {
        let relationships = format!(
            r#"<Relationships><Relationship Id="c" Type="x/{kind}" Target="../c1.xml"/></Relationships>"#
        );
        let files = vec![
            ("xl/worksheets/_rels/s0.xml.rels".into(), relationships),
            ("xl/c1.xml".into(), format!("<list>{comment}</list>")),
        ];
        create_workbook_with_files(&[(r#"name="Birds""#, &sheet)], files)
    };
    let create_note = |reference: &str, text: &str| {
        let runs = format!("<r><t>Ann:</t></r><r><t>&#10;{text}</t></r>");
        let comment = format!(r#"<comment ref="{reference}"><text>{runs}</text></comment>"#);
        create_commented_sheet("comments", comment)
    };
    let thread = r#"<threadedComment ref="B4"><text>sensitive</text></threadedComment>"#;
    for workbook in [
        create_note("B4", "nest, do not publish"),
        create_commented_sheet("threadedComment", thread.into()),
    ] {
        assert_error(&workbook, "", "row 4 is marked private: the comment on");
        assert_eq!(
            get_preview(&workbook, "--private-rows drop").first_rows,
            [["Heron", "10.1"]]
        );
    }
    let workbook = create_note("B2", "private");
    assert_error(&workbook, "", "column \"latitude\" has a value");
    assert_eq!(
        get_preview(&workbook, "--private-columns drop").columns,
        ["species"]
    );
    for reference in ["A1", "D2", "C4", "A9"] {
        assert_error(create_note(reference, "confidential"), "", "2 private rows");
    }
    assert_eq!(
        get_preview(create_note("B4", "in a private garden"), "").row_count,
        2
    );
}
