//! What a cell of a workbook displays, compared with what it stores.

use super::*;

#[test]
fn typed_cells_become_unambiguous_text() {
    let cases = r#"<c s="1"><v>45322</v></c> | | cells x,2024-01-31
        <c s="2"><v>45322.270833333336</v></c> | | cells x,2024-01-31 06:30
        <c s="3"><v>0.65277777777777779</v></c> | | cells x,15:40
        <c s="4"><v>0.07</v></c> | | cells x,7%
        <c s="5"><v>7</v></c> | | payloads {"a":"x","b":"007"}
        <c t="b"><v>1</v></c> | | cells x,TRUE
        <c><f>0.1+0.2</f><v>0.30000000000000004</v></c> | | cells x,0.3
        51.123456789 ~ 123456789012345 | | cells x,$
        <c><f>1+1</f><v>0</v></c> | | cells x,0
        <c><f>1+1</f><v></v></c> | | error row 2 has a formula without a result
        <c t="s"><v>-1</v></c> | | error invalid shared string index"#;
    let create_file = |cell: &str| create_single_sheet(&create_sheet(&format!("a,b\nx,{cell}")));
    assert_files(create_file, cases);
    let cases = "<c><f>1+1</f><v>0</v></c> | | error row 2 has a formula without a result
        <c><f>1+1</f><v>2</v></c> | | cells x,2";
    let properties = r#"</sheets><calcPr fullCalcOnLoad="1"/>"#;
    assert_files(
        |cell| replace_xml(&create_file(cell), "</sheets>", properties),
        cases,
    );
}

#[test]
fn formatted_value_keeps_its_meaning() {
    let cases = r#"-4582 & yyyy-mm-dd | | cells Heron,1887-06-14
        -4581.75 & yyyy-mm-dd hh:mm | | cells Heron,1887-06-14 06:00
        45322 & [=0]"";yyyy-mm-dd ~ 45322 & aaa ~ 45322 & [$-804]aaaa;@ ~ 45322 & [$-411]ggge"年"
        45322 & bbbb ~ 45322 & WW | | cells Heron,2024-01-31
        45322.25 & h:mm AM/PM;@ | | cells Heron,2024-01-31 06:00
        0.0009658564814814815 & mm:ss.00 | | cells Heron,00:01:23.450
        1.0208333333333333 & hh:mm | | cells Heron,24:30
        400 & [h]:mm | | cells Heron,9600:00
        45657.9999999884 & yyyy-mm-dd | | cells Heron,2024-12-31 23:59:59.999
        45657.0000001157 & yyyy-mm-dd h:mm:ss | | cells Heron,2024-12-31 00:00:00.010
        0.25 & 0\ % | | cells Heron,25%
        -0.25 & 0%_);\(0%\) | | cells Heron,-25%
        1234 & 000\-000 | | cells Heron,001-234
        7 & "P"000 | | cells Heron,P007
        12345 & "P"000 | | cells Heron,P12345
        12 & "P"0 | | cells Heron,P12
        12 & \P\-# | | cells Heron,P-12
        12 & "Plot"General | | cells Heron,Plot12
        12 & "P"@"a" | | cells Heron,P12a
        33.5 & \-0.0 | | cells Heron,-33.5
        0.5 & "<"0.0 | | cells Heron,<0.5
        12 & \-000 | | cells Heron,-012
        -2.5 & 0.0;\-0.0 | | cells Heron,-2.5
        2.5 & _-* #,##0.00_-;\-* #,##0.00_- ~ 2.5 & G/通用格式 | | cells Heron,2.5
        7 & [$-409]00000;@ | | cells Heron,00007
        1234.56 & #,##0 | | cells Heron,1234.56
        1234 & #\ ##0 | | cells Heron,1234
        2 & [=1]"♂";[=2]"♀";General | | cells Heron,♀
        0 & "✓";;"✗" | | cells Heron,✗
        0 & "✓";; ~ 0 & 0;-0;"-" | | cells Heron,0
        50.25 & "on request" | | cells Heron,on request
        2 & [=1]"male";[=2]"female";General | | cells Heron,female
        3 & [=1]"male";[=2]"female";General | | cells Heron,3
        TEXT & "P"@ | | cells Heron,P12b
        TEXT & "P"@\\u{20} | | payloads {"species":"Heron","value":"P12b "}
        TEXT & "P"0 ~ TEXT & "P"0;@ | | cells Heron,12b"#;
    assert_files(create_formatted_cell, &cases.replace("TEXT", TEXT_CELL));
}

const TEXT_CELL: &str = r#"<c s="5" t="inlineStr"><is><t>12b</t></is></c>"#;

#[test]
fn label_beside_a_value_needs_a_decision() {
    for (input, value, labeled_value) in [
        (r#"7 & 000" B""#, "007", "007 B"),
        (r#"15 & 00" g""#, "15", "15 g"),
        (r#"33.5 & 0.0" S""#, "33.5", "33.5 S"),
        (r#"-2.5 & 0.0" g";\(0.0" g"\)"#, "-2.5", "-2.5 g"),
        (r#"0.5 & "<"0.0" mg""#, "<0.5", "<0.5 mg"),
        (r#"25 & 0"%""#, "25", "25%"),
        (r#"12 & "R"0.00"#, "12", "R12"),
        (r#"7.2 & "pH "General"#, "7.2", "pH 7.2"),
        (r#"12 & "n="0"#, "12", "n=12"),
        (r#"-33.5 & 0.0"°N";0.0"°S""#, "-33.5", "33.5°S"),
        (r#"-2.5 & 0.0" g";[Red]0.0" g""#, "-2.5", "-2.5 g"),
        (r#"15500 & 0,"k""#, "15500", "15.5k"),
        (r#"512.345 & 00"°"00.000"#, "512.345", "05°12.345"),
        (
            r#"45413.25 & yyyy-mm-dd"T"hh:mm"+10:00""#,
            "2024-05-01 06:00",
            "2024-05-01 06:00 +10:00",
        ),
    ] {
        let cases = format!(
            "{input} | | error {value:?} as {labeled_value:?}
            | --cell-labels drop | cells Heron,{value}
            | --cell-labels include | cells Heron,{labeled_value}
            | --drop-columns value | rows 1"
        );
        assert_files(create_formatted_cell, &cases);
    }
}

#[test]
fn stored_value_of_a_labeled_flag_decides() {
    for (name, private_number, public_number) in
        [("protected", 1, 0), ("public", 0, 1), ("private", 1, 0)]
    {
        let create_file = |number: &str| {
            let workbook = create_formatted_cell(&format!(r#"{number} & "Ein";;"Aus""#));
            replace_xml(&workbook, ">value<", &format!(">{name}<"))
        };
        let cases = format!(
            "{private_number} | ~ --drop-columns {name} | error row 2 is marked private
            {public_number} | ~ --drop-columns {name} | rows 1"
        );
        assert_files(create_file, &cases);
    }
}

#[test]
fn serial_date_follows_the_date_system() {
    let create_file = |input: &str| {
        let [element, number] = split_input(input);
        let workbook = create_formatted_cell(&format!("{number} & yyyy-mm-dd"));
        replace_xml(&workbook, "<sheets>", &format!("{element}<sheets>"))
    };
    let cases = r#"<workbookPr date1904="1"/> & 0 | | cells Heron,1904-01-01
        <workbookPr date1904="1"/> & -606 | | cells Heron,1902-05-05
        <fileVersion appName="Calc"/> & 47 ~ <fileVersion appName="xl"/> & 46 | | cells Heron,1900-02-15"#;
    assert_files(create_file, cases);
}

#[test]
fn value_that_is_not_displayed_is_refused_unless_it_is_dropped() {
    let long_code = "0".repeat(65_536);
    let cases = format!(
        r#"50.25 & ;;;@ ~ 50.25 & **;**;**;** ~ -4.5 & 0.0;;0 ~ 50.25 & [>50]"***";0 ~ 5.5 & 0.0 ha
        20240131 & yyyy-mm-dd ~ 46 & yyyy-mm-dd ~ 1 & {long_code} ~ {TEXT_CELL} & 0;0;0;
            | | error row 2, column 2:
            | --drop-columns value | columns species | cells Heron"#
    );
    assert_files(create_formatted_cell, &cases);
}

/// The published texts of a column of `serials` in a format without fractions of a second.
fn format_time_column(serials: impl IntoIterator<Item = f64>) -> Vec<String> {
    let format_cell = |serial| format!(r#"<c s="5"><v>{serial:.10}</v></c>"#);
    let cells = Vec::from_iter(serials.into_iter().map(format_cell)).join("\nHeron,");
    let workbook = create_formatted_cell(&format!("{cells} & yyyy-mm-dd hh:mm:ss"));
    let payloads = read_payloads(&validate_content(workbook, "").unwrap());
    let get_time = |payload: &String| payload.rsplit('"').nth(1).unwrap().into();
    payloads.iter().map(get_time).collect()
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
    let texts = format_time_column(serials);
    assert_eq!(
        texts[..2],
        ["2024-12-31 23:59:59.998", "2024-12-31 23:59:59.999"]
    );
    assert_eq!(texts[2..], ["2025-01-01", "2025-01-01 00:00:00.001"]);
}

fn add_conditional_format(workbook: &[u8], input: &str) -> Vec<u8> {
    let [reference, condition, style] = split_input(input);
    let rule = format!(
        r#"</sheetData><conditionalFormatting sqref="{reference}"><cfRule type="{condition}" dxfId="0"/></conditionalFormatting>"#
    );
    let styles = format!("</cellXfs><dxfs><dxf>{style}</dxf></dxfs>");
    let workbook = replace_xml(workbook, "</sheetData>", &rule);
    replace_xml(&workbook, "</cellXfs>", &styles)
}

#[test]
fn text_in_the_color_of_its_background_is_private() {
    let create_file = |input: &str| {
        let [font, pattern, fill_color] = split_input(input);
        let styles = format!(
            r#"<fonts><font>{font}</font></fonts><fills><fill><patternFill patternType="{pattern}">
            <fgColor rgb="{fill_color}"/></patternFill></fill></fills><cellXfs>"#
        );
        let workbook = replace_xml(&create_formatted_cell("50.25 & 0.00"), "<cellXfs>", &styles);
        replace_xml(&workbook, "xf numFmtId=\"164\"", "xf fontId='0' fillId='0'")
    };
    let cases = r#"<color rgb="FF000000"/> & solid & FF000000 ~ <color rgb="FFFAFAFA"/> & solid & FFFFFFFF
        <sz val="1"/><color rgb="FF000000"/> & solid & FFFFFFFF | | error row 2 is marked private
        <color rgb="FF000000"/> & lightUp & FF000000 ~ <color rgb="FFFFFFFF"/> & solid & FF000000 | | rows 1"#;
    assert_files(create_file, cases);
    let (pattern, black_cell) = (r#"<fgColor rgb="0"/>"#, create_file("<b/> & solid & 0"));
    let cases =
        r#"<bgColor indexed="64"/> ~ <fgColor auto="1"/> | | error row 2 is marked private"#;
    assert_files(|color| replace_xml(&black_cell, pattern, color), cases);
    let create_gradient = |color: &str| {
        let stops =
            format!(r#"<stop><color rgb="FF000000"/></stop><stop><color rgb="{color}"/></stop>"#);
        let fill = format!("<fills><fill><gradientFill>{stops}</gradientFill></fill><fill>");
        let workbook = replace_xml(&create_file("<b/> & none & 0"), "<fills><fill>", &fill);
        replace_xml(&workbook, "<xf numFmtId", "<xf fillId='1' numFmtId")
    };
    assert_files(
        create_gradient,
        "FF101010 | | error row 2 is marked private\nFFFFFFFF | | rows 1",
    );
    let red_cell = create_file(r#"<color rgb="FF000000"/> & solid & FFFF0000"#);
    let cases = r#"B2 & expression & <font><color rgb="FFFF0000"/></font> | | error row 2 is marked private"#;
    assert_files(|input| add_conditional_format(&red_cell, input), cases);
    let cases = "50.25 & [White]0.00 ~ 50.25 & [Color 2]0.00 | | error row 2 is marked private
        50.25 & [Red]0.00 ~ 50.25 & 0.00;[White]0.00 | | rows 1";
    assert_files(create_formatted_cell, cases);
}

#[test]
fn column_that_conditional_formatting_can_hide_is_private() {
    let cases = r#"B2 & expression & <font><color rgb="FFFFFFFF"/></font>
        B2:B4 & cellIs & <fill><patternFill><bgColor theme="1"/></patternFill></fill>
        B:B & expression & <numFmt numFmtId="170" formatCode=";;;"/>
        B2:B4 & expression & <font><color theme="4"/></font> | | error --private-columns
            | --private-columns drop | columns species,lon
        B2:B4 & expression & <font><color theme="5"/></font>
        B2:B4 & expression & <font><color rgb="FFFFFFFF"/></font><fill><patternFill><bgColor theme="1"/></patternFill></fill>
        A1:C1 & expression & <font><color rgb="FFFFFFFF"/></font>
        B2:B4 & containsErrors & <font><color rgb="FFFFFFFF"/></font> | ~ --private-columns drop | columns species,lat,lon"#;
    let workbook = create_single_sheet(&create_sheet(BIRD_TABLE));
    assert_files(|input| add_conditional_format(&workbook, input), cases);
}

#[test]
fn column_that_a_scale_or_a_rule_for_another_sheet_can_hide_is_private() {
    let cases = r#"<colorScale><color rgb="FFFFFFFF"/><color rgb="FF000000"/></colorScale> ~ <iconSet showValue="0"/>
        <x14:dxf><font><color theme="0"/></font></x14:dxf> | --private-columns drop | columns species,lon
        <colorScale><color rgb="FFFFFFFF"/><color rgb="FF63BE7B"/></colorScale>
        <x14:dxf><border><color theme="0"/></border></x14:dxf> | | columns species,lat,lon"#;
    for template in [
        r#"<conditionalFormatting sqref="B2:B4"><cfRule>@</cfRule></conditionalFormatting>"#,
        "<extLst><x14:conditionalFormatting><x14:cfRule><xm:f>Lists!A1</xm:f>@</x14:cfRule>
        <xm:sqref>B2:B4</xm:sqref></x14:conditionalFormatting></extLst>",
    ] {
        let sheet = create_sheet(BIRD_TABLE) + template;
        assert_files(|rule| create_single_sheet(&sheet.replace('@', rule)), cases);
    }
}

#[test]
fn white_part_of_a_text_marks_its_row() {
    let cases = r#"rgb="FFFFFFFF" & nest ~ theme="0" & nest ~ theme="4" & nest ~ indexed="26" & nest
        theme="5" tint="0.95" & nest | | error the color of its background
        theme="5" & nest ~ theme="0" tint="-0.5" & nest ~ rgb="FFFF0000" & nest ~ rgb="FFFFFFFF" & \u{20} | | rows 1"#;
    for cell in [
        r#"<c t="inlineStr"><is>@</is></c>"#,
        r#"<c r="C2" t="s"><v>1</v></c>"#,
    ] {
        let create_file = |input: &str| {
            let [color, text] = split_input(input);
            let runs = format!("<r><t>seen</t></r><r><rPr><color {color}/></rPr><t>{text}</t></r>");
            let sheet = create_sheet(&format!("species,count,note\nHeron,1,{cell}"));
            let strings = format!("<sst><si><t>plain</t></si><si>{runs}</si></sst>");
            let sheets = [(r#"name="Birds""#, &*sheet.replace('@', &runs))];
            create_workbook(&sheets, &[("xl/sharedStrings.xml", &strings)])
        };
        assert_files(create_file, cases);
    }
}
