//! The sheets of a workbook, and what they hide or mark.

use super::*;

#[test]
fn titles_totals_and_merged_cells_are_read_as_displayed() {
    let table = "Spring survey\n\nsite,species,count\nPond,Heron,1\n,Stork,2\nTotal,,3";
    let sheet = create_merged_sheet(table, r#"A1:C1"/><mergeCell ref="A4:A5"#);
    let cases = "| | error row 6: the row looks like a total
        | --skip-lines 6 | cells Pond,Heron,1 / Pond,Stork,2 | header Some(3)";
    assert_file(create_single_sheet(&sheet), cases);
}

#[test]
fn declared_total_needs_a_decision() {
    let create_table =
        |cell: &str| create_sheet(&format!("laji,määrä\nTiainen,2\nVaris,4\nKeskiarvo,{cell}"));
    let cases = "<c><f>SUM(C4:F4)</f><v>3</v></c> ~ <c><f>SUM(C$2:C4)</f><v>3</v></c>
        <c><f>MAX(B$2:B3)-1</f><v>3</v></c> | | rows 3
        <c><f>MAX(B2:B3)</f><v>7</v></c>
        <c><f>AVERAGE(B$2:B3)</f><v>3</v></c> | | error row 4: the row looks like a total
            | --keep-lines 4 | rows 3";
    assert_files(|cell| create_single_sheet(&create_table(cell)), cases);
    let cases = r#"<table ref="A1:B4" totalsRowCount="1"/> | | error row 4: the row looks like a total
        | --keep-lines 4 | rows 3"#;
    assert_files(
        |xml| create_sheet_with_part(&create_table("3"), "table", xml),
        cases,
    );
}

#[test]
fn hidden_columns_and_rows_are_private() {
    let sheet = create_sheet("species,latitude\nHeron,10.1\nEagle,10.2");
    let sheet = sheet.replace(r#"r="3""#, r#"r="3" hidden="1""#);
    let sheet = format!(r#"<cols><col min="2" max="2" hidden="1"/></cols>{sheet}"#);
    let cases = r#"| --private-rows drop | error row 2: column "latitude" has a value, and is hidden
        | --private-columns drop | error row 3 is marked private: the sheet only hides it
        | --private-columns drop --private-rows drop | payloads {"species":"Heron"}"#;
    assert_file(create_single_sheet(&sheet), cases);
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
    let cases = r#"| | cells Heron,1 | note Table "Lists": not published because it is hidden
        | --table Lists | error is marked private"#;
    assert_file(create_workbook(&sheets, &[]), cases);
    sheets.extend([(r#"name="Sites""#, &*sites), (r#"name="Private""#, &birds)]);
    let cases = "| | error pass --table Birds --table Sites
        | --table Birds --table Site | error the tables are
        | --table Private | error is marked private
        | --table Birds --table Sites | rows 2";
    assert_file(create_workbook(&sheets, &[]), cases);
}

#[test]
fn mark_in_a_comment_applies_to_its_row_column_or_table() {
    let sheet = create_sheet("Survey\nspecies,latitude\nHeron,10.1\nEagle,10.2");
    let create_file = |input: &str| match split_input(input) {
        ["thread", xml] => create_sheet_with_part(&sheet, "threadedComment", xml),
        [reference, text] => create_commented_sheet(&sheet, reference, text),
    };
    let cases = r#"thread & <threadedComment ref="B4"><text>sensitive</text></threadedComment>
        B4 & nest, do not publish | | error row 4 is marked private: the comment on
            | --private-rows drop | cells Heron,10.1
        B2 & private | | error column "latitude" has a value
            | --private-columns drop | columns species
        A1 & confidential ~ D2 & confidential ~ C4 & confidential ~ A9 & confidential
        H3 & Do not publish this list | | error 2 private rows
        B4 & in a private garden | | rows 2"#;
    assert_files(create_file, cases);
}

#[test]
fn merged_cell_has_one_value_and_one_mark() {
    let sheet = create_merged_sheet(BIRD_TABLE, "B2:C3");
    let cases = r"checked | | cells Heron,50.1, / Eagle,50.1, / Owl,50.3,4.3
        Active nest, do not\npublish | --private-rows drop | cells Owl,50.3,4.3";
    assert_files(|text| create_commented_sheet(&sheet, "B2", text), cases);
}

#[test]
fn mark_on_a_skipped_header_row_applies_to_its_columns() {
    for (subheader, comment) in [(",private,", "checked"), (",degrees,", "private")] {
        let table = BIRD_TABLE.replacen('\n', &format!("\n{subheader}\n"), 1);
        let workbook = create_commented_sheet(&create_merged_sheet(&table, "B2:C2"), "B2", comment);
        let case = "| --skip-lines 2 --private-columns drop | columns species";
        assert_file(workbook, case);
    }
}

#[test]
fn mark_outside_the_cells_applies_to_all_rows() {
    let sheet = create_sheet(BIRD_TABLE);
    let create_file = |input: &str| match split_input(input) {
        ["drawing", xml] => create_sheet_with_part(&sheet, "drawing", xml),
        ["header", text] => create_single_sheet(&format!(
            "{sheet}<headerFooter><oddHeader>&amp;{text}</oddHeader></headerFooter>"
        )),
        [_, lines] => {
            let notes = create_sheet(lines);
            create_workbook(&[("name='Birds'", &sheet), ("name='Notes'", &notes)], &[])
        }
    };
    let cases = r"drawing & <txBody><p><t>Do not</t></p><p><t>pub</t><t>lish</t></p></txBody>
        header & C&amp;BCONFIDENTIAL
        header & KFF0000Sensitive ~ header & K0000FFSensitive ~ header & K01+049Sensitive
        sheet & Read me\nDo not share this list. | | error 3 private rows
        sheet & open\nobscured\nprivate | | rows 3";
    assert_files(create_file, cases);
}

#[test]
fn checksum_of_every_entry_is_verified() {
    // The cell reader stops at the end tag, and so before the end of this entry.
    let padded_tag = "</styleSheet>".to_owned() + &" ".repeat(100_000);
    let workbook = replace_xml(
        &create_formatted_cell("1 & 0"),
        "</styleSheet>",
        &padded_tag,
    );
    let offsets = Vec::from_iter(memchr::memmem::find_iter(&workbook, b"PK\x01\x02"));
    assert_eq!(offsets.len(), 6);
    for offset in offsets {
        let mut damaged_workbook = workbook.clone();
        // The central directory and the local header both have the CRC-32.
        let checksum = &workbook[offset + 16..offset + 20];
        for index in memchr::memmem::find_iter(&workbook, checksum) {
            damaged_workbook[index] ^= 1;
        }
        assert_file(damaged_workbook, "| | error Invalid checksum");
    }
}

#[test]
fn sheet_path_may_have_a_dot_segment() {
    let workbook = create_formatted_cell("1 & 0");
    let workbook = replace_xml(&workbook, "worksheets/", "./worksheets/");
    assert_file(workbook, "| | rows 1");
}
