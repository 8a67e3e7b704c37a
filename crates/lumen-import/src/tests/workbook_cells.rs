//! What a workbook displays, hides or marks, compared with what it stores.

use std::io::Read;

use super::workbooks::{create_sheet, create_workbook, create_workbook_with_files};
use super::*;

const TABLE: &str = "species,lat,lon\nHeron,50.1,4.1\nEagle,50.2,4.2\nOwl,50.3,4.3";

/// Replaces `pattern` in every entry.
fn replace_xml(workbook: &[u8], pattern: &str, replacement: &str) -> Vec<u8> {
    let mut archive = zip::ZipArchive::new(Cursor::new(workbook)).unwrap();
    let entries = Vec::from_iter((0..archive.len()).map(|index| {
        let (mut entry, mut xml) = (archive.by_index(index).unwrap(), String::new());
        entry.read_to_string(&mut xml).unwrap();
        (
            entry.name().unwrap().to_string(),
            xml.replace(pattern, replacement),
        )
    }));
    create_archive(&Vec::from_iter(
        entries
            .iter()
            .map(|(path, xml)| (path.as_str(), xml.as_bytes())),
    ))
}

/// Style 5 has the format `code`.
fn create_formatted_cell(cell: &str, code: &str) -> Vec<u8> {
    let sheet = create_sheet(&format!("species,value\nHeron,{cell}"));
    let code = code.replace('"', "&quot;").replace('<', "&lt;");
    let workbook = create_workbook(&[(r#"name="Birds""#, &sheet)]);
    replace_xml(
        &workbook,
        r#"formatCode="000""#,
        &format!(r#"formatCode="{code}""#),
    )
}

fn create_formatted_number(number: f64, code: &str) -> Vec<u8> {
    create_formatted_cell(&format!(r#"<c s="5"><v>{number}</v></c>"#), code)
}

fn create_sheet_with_part(sheet: &str, kind: &str, xml: &str) -> Vec<u8> {
    let relationships = format!(
        r#"<Relationships><Relationship Type="x/{kind}" Target="../part.xml"/></Relationships>"#
    );
    let files = vec![
        ("xl/worksheets/_rels/s0.xml.rels".into(), relationships),
        ("xl/Part.xml".into(), xml.into()),
    ];
    create_workbook_with_files(&[(r#"name="Birds""#, sheet)], files)
}

fn create_commented_sheet(sheet: &str, reference: &str, text: &str) -> Vec<u8> {
    create_sheet_with_part(
        sheet,
        "comments",
        &format!(r#"<comment ref="{reference}"><t>{text}</t></comment>"#),
    )
}

fn create_merged_sheet(table: &str, range: &str) -> String {
    create_sheet(table) + &format!(r#"<mergeCells><mergeCell ref="{range}"/></mergeCells>"#)
}

#[test]
fn formatted_number_keeps_its_meaning() {
    for (number, code, expected) in [
        (-4582.0, "yyyy-mm-dd", "1887-06-14"),
        (-4581.75, "yyyy-mm-dd hh:mm", "1887-06-14 06:00"),
        (45322.0, r#"[=0]"";yyyy-mm-dd"#, "2024-01-31"),
        (45322.25, "h:mm AM/PM;@", "2024-01-31 06:00"),
        (83.45 / 86400.0, "mm:ss.00", "00:01:23.450"),
        (24.5 / 24.0, "hh:mm", "24:30"),
        (400.0, "[h]:mm", "9600:00"),
        (0.25, r"0\ %", "25%"),
        (-0.25, r"0%_);\(0%\)", "-25%"),
        (1234.0, r"000\-000", "001-234"),
        (7.0, r#""P"000"#, "P007"),
        (12.0, r#""P"0"#, "P12"),
        (12.0, r"\P\-#", "P-12"),
        (12.0, r#""Plot"General"#, "Plot12"),
        (12.0, r#""P"@"a""#, "P12a"),
        (33.5, r"\-0.0", "-33.5"),
        (0.5, r#""<"0.0"#, "<0.5"),
        (12.0, r"\-000", "-012"),
        (-2.5, r"0.0;\-0.0", "-2.5"),
        (2.5, r"_-* #,##0.00_-;\-* #,##0.00_-", "2.5"),
        (2.5, "G/通用格式", "2.5"),
        (45322.0, "aaa", "2024-01-31"),
        (45322.0, "[$-804]aaaa;@", "2024-01-31"),
        (45322.0, r#"[$-411]ggge"年""#, "2024-01-31"),
        (45322.0, "bbbb", "2024-01-31"),
        (45322.0, "WW", "2024-01-31"),
        (2.0, r#"[=1]"♂";[=2]"♀";General"#, "♀"),
        (0.0, r#""✓";;"✗""#, "✗"),
        (0.0, r#""✓";;"#, "0"),
        (
            45_657.999_999_988_4,
            "yyyy-mm-dd",
            "2024-12-31 23:59:59.999",
        ),
        (
            45_657.000_000_115_7,
            "yyyy-mm-dd h:mm:ss",
            "2024-12-31 00:00:00.010",
        ),
        (12345.0, r#""P"000"#, "P12345"),
        (7.0, "[$-409]00000;@", "00007"),
        (1234.56, "#,##0", "1234.56"),
        (1234.0, r"#\ ##0", "1234"),
        (0.0, r#"0;-0;"-""#, "0"),
        (50.25, r#""on request""#, "on request"),
        (2.0, r#"[=1]"male";[=2]"female";General"#, "female"),
        (3.0, r#"[=1]"male";[=2]"female";General"#, "3"),
    ] {
        let preview = get_preview(create_formatted_number(number, code), "");
        assert_eq!(preview.first_rows[0][1], expected, "{number} as {code}");
    }
}

#[test]
fn label_beside_a_value_needs_a_decision() {
    for (number, code, value, labeled_value) in [
        (7.0, r#"000" B""#, "007", "007 B"),
        (15.0, r#"00" g""#, "15", "15 g"),
        (33.5, r#"0.0" S""#, "33.5", "33.5 S"),
        (-2.5, r#"0.0" g";\(0.0" g"\)"#, "-2.5", "-2.5 g"),
        (0.5, r#""<"0.0" mg""#, "<0.5", "<0.5 mg"),
        (25.0, r#"0"%""#, "25", "25%"),
        (12.0, r#""R"0.00"#, "12", "R12"),
        (7.2, r#""pH "General"#, "7.2", "pH 7.2"),
        (12.0, r#""n="0"#, "12", "n=12"),
    ] {
        let workbook = create_formatted_number(number, code);
        assert_error(&workbook, "", &format!("{value:?} as {labeled_value:?}"));
        for (choice, expected) in [("drop", value), ("include", labeled_value)] {
            let preview = get_preview(&workbook, &format!("--cell-labels {choice}"));
            assert_eq!(preview.first_rows[0][1], expected, "{code}");
        }
        assert_eq!(get_preview(workbook, "--drop-columns value").row_count, 1);
    }
}

#[test]
fn stored_value_of_a_labeled_flag_decides() {
    let create_flag = |name: &str, number| {
        let workbook = create_formatted_number(number, r#""Ein";;"Aus""#);
        replace_xml(&workbook, ">value<", &format!(">{name}<"))
    };
    for (name, number) in [("protected", 1.0), ("public", 0.0), ("private", 1.0)] {
        for arguments in [String::new(), format!("--drop-columns {name}")] {
            assert_error(
                create_flag(name, number),
                &arguments,
                "row 2 is marked private",
            );
            let preview = get_preview(create_flag(name, 1.0 - number), &arguments);
            assert_eq!(preview.row_count, 1);
        }
    }
}

#[test]
fn mark_in_a_print_header_is_found_after_a_color() {
    for color in ["KFF0000", "K0000FF", "K01+049"] {
        let sheet = create_sheet(TABLE)
            + &format!("<headerFooter><oddHeader>&amp;{color}Sensitive</oddHeader></headerFooter>");
        assert_error(
            create_workbook(&[(r#"name="Birds""#, &sheet)]),
            "",
            "3 private rows",
        );
    }
}

#[test]
fn serial_date_follows_the_date_system() {
    for (element, number, expected) in [
        (r#"<workbookPr date1904="1"/>"#, 0.0, "1904-01-01"),
        (r#"<workbookPr date1904="1"/>"#, -606.0, "1902-05-05"),
        (r#"<fileVersion appName="Calc"/>"#, 47.0, "1900-02-15"),
        (r#"<fileVersion appName="xl"/>"#, 46.0, "1900-02-15"),
    ] {
        let workbook = create_formatted_number(number, "yyyy-mm-dd");
        let workbook = replace_xml(&workbook, "<sheets>", &format!("{element}<sheets>"));
        assert_eq!(get_preview(workbook, "").first_rows[0][1], expected);
    }
}

#[test]
fn value_that_is_not_displayed_is_refused_unless_it_is_dropped() {
    let text_cell = r#"<c s="5" t="inlineStr"><is><t>Quarry</t></is></c>"#;
    for workbook in [
        create_formatted_number(50.25, ";;;@"),
        create_formatted_number(50.25, "**;**;**;**"),
        create_formatted_number(-4.5, "0.0;;0"),
        create_formatted_number(50.25, r#"[>50]"***";0"#),
        create_formatted_number(20240131.0, "yyyy-mm-dd"),
        create_formatted_number(46.0, "yyyy-mm-dd"),
        create_formatted_number(5.5, "0.0 ha"),
        create_formatted_number(1.0, &"0".repeat(65_536)),
        create_formatted_cell(text_cell, "0;0;0;"),
    ] {
        assert_error(&workbook, "", "row 2, column 2: ");
        assert_payloads(
            &workbook,
            "--drop-columns value",
            &[r#"{"species":"Heron"}"#],
        );
    }
}

#[test]
fn text_in_the_color_of_its_background_is_private() {
    let create_colored_cell = |text_color: &str, fill_color: &str| {
        let styles = format!(
            r#"<fonts><font><color rgb="{text_color}"/></font></fonts><fills><fill>
            <patternFill patternType="solid"><fgColor rgb="{fill_color}"/></patternFill></fill></fills><cellXfs>"#
        );
        let workbook = replace_xml(
            &create_formatted_number(50.25, "0.00"),
            "<cellXfs>",
            &styles,
        );
        replace_xml(
            &workbook,
            r#"<xf numFmtId="164""#,
            r#"<xf fontId="0" fillId="0""#,
        )
    };
    assert_error(
        create_colored_cell("FF000000", "FF000000"),
        "",
        "row 2 is marked private",
    );
    assert_error(
        create_colored_cell("FFFAFAFA", "FFFFFFFF"),
        "",
        "row 2 is marked private",
    );
    let tiny_text = replace_xml(
        &create_colored_cell("FF000000", "FFFFFFFF"),
        "<font>",
        r#"<font><sz val="1"/>"#,
    );
    assert_error(tiny_text, "", "row 2 is marked private");
    let red_cell = create_colored_cell("FF000000", "FFFF0000");
    let red_font = r#"<font><color rgb="FFFF0000"/></font>"#;
    assert_error(
        add_conditional_format(&red_cell, "B2", "expression", red_font),
        "",
        "row 2 is marked private",
    );
    let hatched_cell = replace_xml(
        &create_colored_cell("FF000000", "FF000000"),
        "solid",
        "lightUp",
    );
    assert_eq!(get_preview(hatched_cell, "").row_count, 1);
    assert_eq!(
        get_preview(create_colored_cell("FFFFFFFF", "FF000000"), "").row_count,
        1
    );
}

#[test]
fn merged_cell_has_one_value_and_one_mark() {
    let sheet = create_merged_sheet(TABLE, "B2:C3");
    assert_eq!(
        get_preview(create_workbook(&[(r#"name="Birds""#, &sheet)]), "").first_rows[..2],
        [["Heron", "50.1", ""], ["Eagle", "50.1", ""]]
    );
    let workbook = create_commented_sheet(&sheet, "B2", "Active nest, do not\npublish");
    assert_eq!(
        get_preview(workbook, "--private-rows drop").first_rows,
        [["Owl", "50.3", "4.3"]]
    );
}

#[test]
fn mark_on_a_skipped_header_row_applies_to_its_columns() {
    for (subheader, comment) in [(",private,", "checked"), (",degrees,", "private")] {
        let table = TABLE.replacen('\n', &format!("\n{subheader}\n"), 1);
        let workbook = create_commented_sheet(&create_merged_sheet(&table, "B2:C2"), "B2", comment);
        let preview = get_preview(workbook, "--skip-lines 2 --private-columns drop");
        assert_eq!(preview.columns, ["species"]);
    }
}

#[test]
fn mark_outside_the_cells_applies_to_all_rows() {
    let sheet = create_sheet(TABLE);
    let print_header =
        "<headerFooter><oddHeader>&amp;C&amp;BCONFIDENTIAL</oddHeader></headerFooter>";
    let notes = create_sheet("Read me\nDo not share this list.");
    for workbook in [
        create_commented_sheet(&sheet, "H2", "Do not publish this list"),
        create_sheet_with_part(
            &sheet,
            "drawing",
            "<txBody><p><t>Do not</t></p><p><t>pub</t><t>lish</t></p></txBody>",
        ),
        create_workbook(&[(r#"name="Birds""#, &format!("{sheet}{print_header}"))]),
        create_workbook(&[(r#"name="Birds""#, &sheet), (r#"name="Notes""#, &notes)]),
    ] {
        assert_error(workbook, "", "3 private rows");
    }
    let list = create_sheet("open\nobscured\nprivate");
    let workbook = create_workbook(&[(r#"name="Birds""#, &sheet), (r#"name="Lists""#, &list)]);
    assert_eq!(get_preview(workbook, "").row_count, 3);
}

#[test]
fn placeholder_for_a_value_is_refused() {
    let workbook = create_formatted_cell("<c><f>1+1</f><v>0</v></c>", "0");
    assert_eq!(get_preview(&workbook, "").first_rows[0][1], "0");
    let workbook = replace_xml(
        &workbook,
        "</sheets>",
        r#"</sheets><calcPr fullCalcOnLoad="1"/>"#,
    );
    assert_error(&workbook, "", "row 2 has a formula without a result");
    let workbook = replace_xml(&workbook, "<v>0</v>", "<v>2</v>");
    assert_eq!(get_preview(workbook, "").first_rows[0][1], "2");
    assert_error(
        create_formatted_cell(r#"<c t="s"><v>-1</v></c>"#, "0"),
        "",
        "invalid shared string index",
    );
}

#[test]
fn checksum_of_every_entry_is_verified() {
    let workbook = create_formatted_number(1.0, "0");
    // The cell reader stops at the end tag, and so before the end of this entry.
    let end_tag = "</styleSheet>";
    let workbook = replace_xml(
        &workbook,
        end_tag,
        &(end_tag.to_owned() + &" ".repeat(100_000)),
    );
    let offsets = Vec::from_iter(memchr::memmem::find_iter(&workbook, b"PK\x01\x02"));
    assert_eq!(offsets.len(), 5);
    for offset in offsets {
        let mut damaged_workbook = workbook.clone();
        // The central directory and the local header both have the CRC-32.
        let checksum = &workbook[offset + 16..offset + 20];
        for index in memchr::memmem::find_iter(&workbook, checksum) {
            damaged_workbook[index] ^= 1;
        }
        let message = get_question(damaged_workbook, "").message;
        assert!(message.contains("Invalid checksum"), "{message}");
    }
}

const WHITE_FONT: &str = r#"<font><color rgb="FFFFFFFF"/></font>"#;

/// Adds a theme whose first accent is almost white, and whose second is blue.
fn create_themed_workbook(sheet: &str, mut files: Vec<(String, String)>) -> Vec<u8> {
    let theme = r#"<clrScheme><accent1><srgbClr val="FAFAFA"/></accent1><accent2><srgbClr val="4F81BD"/></accent2></clrScheme>"#;
    files.push(("xl/theme/theme1.xml".into(), theme.into()));
    create_workbook_with_files(&[(r#"name="Birds""#, sheet)], files)
}

fn add_conditional_format(
    workbook: &[u8],
    reference: &str,
    condition: &str,
    style: &str,
) -> Vec<u8> {
    let rule = format!(
        r#"</sheetData><conditionalFormatting sqref="{reference}"><cfRule type="{condition}" dxfId="0"/></conditionalFormatting>"#
    );
    let styles = format!("</cellXfs><dxfs><dxf>{style}</dxf></dxfs>");
    replace_xml(
        &replace_xml(workbook, "</sheetData>", &rule),
        "</cellXfs>",
        &styles,
    )
}

#[test]
fn column_that_conditional_formatting_can_hide_is_private() {
    let black_fill = r#"<fill><patternFill><bgColor theme="1"/></patternFill></fill>"#;
    let white_on_black = format!("{WHITE_FONT}{black_fill}");
    let hiding_format = r#"<numFmt numFmtId="170" formatCode=";;;"/>"#;
    let create_font = |index| format!(r#"<font><color theme="{index}"/></font>"#);
    let workbook = create_themed_workbook(&create_sheet(TABLE), Vec::new());
    for (reference, condition, style, is_hidden) in [
        ("B2", "expression", WHITE_FONT, true),
        ("B2:B4", "cellIs", black_fill, true),
        ("B:B", "expression", hiding_format, true),
        ("B2:B4", "expression", &create_font(4), true),
        ("B2:B4", "expression", &create_font(5), false),
        ("B2:B4", "expression", &white_on_black, false),
        ("A1:C1", "expression", WHITE_FONT, false),
        ("B2:B4", "containsErrors", WHITE_FONT, false),
    ] {
        let workbook = add_conditional_format(&workbook, reference, condition, style);
        assert_eq!(
            validate_content(&workbook, "").is_err(),
            is_hidden,
            "{style}"
        );
        let columns = get_preview(workbook, "--private-columns drop").columns;
        assert_eq!(columns == ["species", "lon"], is_hidden, "{style}");
    }
}

#[test]
fn column_that_a_scale_or_a_rule_for_another_sheet_can_hide_is_private() {
    let create_rule = |content: &str| {
        format!(
            r#"<conditionalFormatting sqref="B2:B4"><cfRule>{content}</cfRule></conditionalFormatting>"#
        )
    };
    let create_scale = |color: &str| {
        create_rule(&format!(
            r#"<colorScale><color rgb="FFFFFFFF"/><color rgb="{color}"/></colorScale>"#
        ))
    };
    let create_extension = |style: &str| {
        format!(
        "<extLst><x14:conditionalFormatting><x14:cfRule><xm:f>Lists!A1</xm:f><x14:dxf>{style}</x14:dxf>
        </x14:cfRule><xm:sqref>B2:B4</xm:sqref></x14:conditionalFormatting></extLst>")
    };
    for (format, is_hidden) in [
        (create_scale("FF000000"), true),
        (create_scale("FF63BE7B"), false),
        (create_rule(r#"<iconSet showValue="0"/>"#), true),
        (create_extension(WHITE_FONT), true),
        (
            create_extension(&WHITE_FONT.replace("font", "border")),
            false,
        ),
    ] {
        let workbook = create_themed_workbook(&(create_sheet(TABLE) + &format), Vec::new());
        let columns = get_preview(workbook, "--private-columns drop").columns;
        assert_eq!(columns == ["species", "lon"], is_hidden, "{format}");
    }
}

#[test]
fn value_that_the_color_of_its_format_hides_is_private() {
    for (code, expected) in [
        ("[White]0.00", false),
        ("[Color 2]0.00", false),
        ("[Red]0.00", true),
        ("0.00;[White]0.00", true),
    ] {
        let result = validate_content(create_formatted_number(50.25, code), "");
        assert_eq!(result.is_ok(), expected, "{code}");
    }
}

#[test]
fn sheet_path_may_have_a_dot_segment() {
    let workbook = replace_xml(
        &create_formatted_number(1.0, "0"),
        "worksheets/",
        "./worksheets/",
    );
    assert!(
        validate_content(workbook, "").is_ok(),
        "the valid workbook is refused"
    );
}

#[test]
fn text_keeps_its_displayed_prefix() {
    let cell = r#"<c s="5" t="inlineStr"><is><t>12b</t></is></c>"#;
    for (code, expected) in [
        (r#""P"@"#, "P12b"),
        (r#""P"@\ "#, "P12b "),
        (r#""P"0"#, "12b"),
        (r#""P"0;@"#, "12b"),
    ] {
        let preview = get_preview(create_formatted_cell(cell, code), "");
        assert_eq!(preview.first_rows[0][1], expected, "{code}");
    }
}

/// The published texts of a column of `serials` in a format without fractions of a second.
fn format_time_column(serials: impl IntoIterator<Item = f64>) -> Vec<String> {
    let format_row = |serial| format!(r#"Heron,<c s="5"><v>{serial:.10}</v></c>"#);
    let rows = Vec::from_iter(serials.into_iter().map(format_row)).join("\n");
    let sheet = create_sheet(&format!("species,time\n{rows}"));
    let workbook = create_workbook(&[(r#"name="Birds""#, &sheet)]);
    let workbook = replace_xml(
        &workbook,
        r#"formatCode="000""#,
        r#"formatCode="yyyy-mm-dd hh:mm:ss""#,
    );
    let mut entries = BufReader::new(validate_content(workbook, "").unwrap().entries);
    std::iter::from_fn(|| read_entry(&mut entries).unwrap())
        .map(|payload| serde_json::from_slice::<serde_json::Value>(&payload).unwrap())
        .map(|row| row["time"].as_str().unwrap().into())
        .collect()
}

#[test]
fn calculated_time_loses_its_rounding_error() {
    assert_eq!(format_time_column([45_512.999_999_99]), ["2024-08-09"]);
    // The error of a year of hours reaches 2 ms.
    let hours = std::iter::successors(Some(45_292.0), |serial| Some(serial + 1.0 / 24.0));
    let serials = Vec::from_iter(hours.take(366 * 24 + 1));
    let mut texts = format_time_column(serials.iter().copied());
    assert_eq!(texts.iter().find(|text| text.contains('.')), None);
    assert_eq!(texts[366 * 24], "2025-01-01");
    texts.reverse();
    assert!(format_time_column(serials.into_iter().rev()) == texts);
}

#[test]
fn measured_milliseconds_are_no_rounding_error() {
    let serials = (-2..=1).map(|offset_ms| 45_658.0 + f64::from(offset_ms) / 86_400_000.0);
    assert_eq!(
        format_time_column(serials),
        [
            "2024-12-31 23:59:59.998",
            "2024-12-31 23:59:59.999",
            "2025-01-01",
            "2025-01-01 00:00:00.001"
        ]
    );
}

#[test]
fn declared_total_needs_a_decision() {
    let create_table =
        |cell: &str| create_sheet(&format!("laji,määrä\nTiainen,2\nVaris,4\nKeskiarvo,{cell}"));
    let create_formula = |formula: &str| {
        let sheet = create_table(&format!("<c><f>{formula}</f><v>3</v></c>"));
        create_workbook(&[(r#"name="Birds""#, &sheet)])
    };
    let table = r#"<table ref="A1:B4" totalsRowCount="1"/>"#;
    for workbook in [
        create_formula("AVERAGE(B$2:B3)"),
        create_sheet_with_part(&create_table("3"), "table", table),
    ] {
        assert_error(&workbook, "", "row 4: the row looks like a total");
        assert_eq!(get_preview(workbook, "--keep-lines 4").row_count, 3);
    }
    for formula in ["SUM(C4:F4)", "SUM(C$2:C4)", "MAX(B$2:B3)-1"] {
        assert_eq!(get_preview(create_formula(formula), "").row_count, 3);
    }
}

#[test]
fn white_part_of_a_text_marks_its_row() {
    for (color, text, is_hidden) in [
        (r#"rgb="FFFFFFFF""#, "nest", true),
        (r#"theme="0""#, "nest", true),
        (r#"theme="4""#, "nest", true),
        (r#"theme="5""#, "nest", false),
        (r#"theme="5" tint="0.95""#, "nest", true),
        (r#"indexed="26""#, "nest", true),
        (r#"theme="0" tint="-0.5""#, "nest", false),
        (r#"rgb="FFFF0000""#, "nest", false),
        (r#"rgb="FFFFFFFF""#, " ", false),
    ] {
        let runs = format!("<r><t>seen</t></r><r><rPr><color {color}/></rPr><t>{text}</t></r>");
        for cell in [
            format!(r#"<c t="inlineStr"><is>{runs}</is></c>"#),
            r#"<c r="C2" t="s"><v>1</v></c>"#.into(),
        ] {
            let sheet = create_sheet(&format!("species,count,note\nHeron,1,{cell}"));
            let strings = format!("<sst><si><t>plain</t></si><si>{runs}</si></sst>");
            let files = vec![("xl/sharedStrings.xml".into(), strings)];
            let workbook = create_themed_workbook(&sheet, files);
            match is_hidden {
                true => assert_error(workbook, "", "the color of its background"),
                false => assert_eq!(get_preview(workbook, "").row_count, 1),
            }
        }
    }
}
