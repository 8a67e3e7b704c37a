//! Writes small XLSX workbooks.

use std::io::Read;

use super::*;

/// The indexes are the values of the attribute `s` of a cell.
const NUMBER_FORMAT_IDS: [u32; 6] = [0, 14, 22, 20, 9, 164];
const TYPES: &str = "http://schemas.openxmlformats.org/officeDocument/2006/relationships";
/// Its first accent is almost white, and its second is blue.
const THEME: &str = r#"<clrScheme><accent1><srgbClr val="FAFAFA"/></accent1><accent2><srgbClr val="4F81BD"/></accent2></clrScheme>"#;
pub const BIRD_TABLE: &str = "species,lat,lon\nHeron,50.1,4.1\nEagle,50.2,4.2\nOwl,50.3,4.3";

/// A sheet has the attributes of its entry in the workbook, and its XML. A part has a path and XML.
pub fn create_workbook(sheets: &[(&str, &str)], parts: &[(&str, &str)]) -> Vec<u8> {
    let (mut entries, mut relationships, mut files) = (String::new(), String::new(), Vec::new());
    for (index, (attributes, xml)) in sheets.iter().enumerate() {
        let path = format!("worksheets/s{index}.xml");
        entries += &format!(r#"<sheet {attributes} sheetId="{index}" r:id="r{index}"/>"#);
        relationships +=
            &format!(r#"<Relationship Id="r{index}" Type="{TYPES}/worksheet" Target="{path}"/>"#);
        let xml = format!("<worksheet>{xml}</worksheet>");
        files.push((format!("xl/{path}"), xml));
    }
    let formats =
        String::from_iter(NUMBER_FORMAT_IDS.map(|id| format!(r#"<xf numFmtId="{id}"/>"#)));
    let styles = format!(
        r#"<styleSheet><numFmts><numFmt numFmtId="164" formatCode="000"/></numFmts><cellXfs>{formats}</cellXfs></styleSheet>"#
    );
    let root = format!(
        r#"<Relationships><Relationship Id="r" Type="{TYPES}/officeDocument" Target="xl/workbook.xml"/></Relationships>"#
    );
    let workbook = format!(r#"<workbook xmlns:r="{TYPES}"><sheets>{entries}</sheets></workbook>"#);
    let relationships = format!("<Relationships>{relationships}</Relationships>");
    let common_parts = [
        ("_rels/.rels", &*root),
        ("xl/workbook.xml", &workbook),
        ("xl/_rels/workbook.xml.rels", &relationships),
        ("xl/styles.xml", &styles),
        ("xl/theme/theme1.xml", THEME),
    ];
    let parts = parts.iter().chain(&common_parts);
    files.extend(parts.map(|&(path, xml)| (path.into(), xml.into())));
    create_archive(&files)
}

/// Each line is a row, with commas between cells. A cell is text, a number, or its XML.
pub fn create_sheet(table: &str) -> String {
    let create_cell = |text: &str| match text.parse::<f64>() {
        _ if text.starts_with('<') => text.into(),
        Ok(_) => format!("<c><v>{text}</v></c>"),
        Err(_) => format!(r#"<c t="inlineStr"><is><t>{text}</t></is></c>"#),
    };
    let rows = table.lines().zip(1..).map(|(line, number)| {
        let cells = String::from_iter(line.split(',').map(create_cell));
        format!(r#"<row r="{number}">{cells}</row>"#)
    });
    format!("<sheetData>{}</sheetData>", String::from_iter(rows))
}

pub fn create_merged_sheet(table: &str, range: &str) -> String {
    create_sheet(table) + &format!(r#"<mergeCells><mergeCell ref="{range}"/></mergeCells>"#)
}

pub fn create_single_sheet(xml: &str) -> Vec<u8> {
    create_workbook(&[(r#"name="Birds""#, xml)], &[])
}

pub fn create_sheet_with_part(sheet: &str, kind: &str, xml: &str) -> Vec<u8> {
    let relationships = format!(
        r#"<Relationships><Relationship Type="x/{kind}" Target="../part.xml"/></Relationships>"#
    );
    let parts = [
        ("xl/worksheets/_rels/s0.xml.rels", &*relationships),
        ("xl/Part.xml", xml),
    ];
    create_workbook(&[(r#"name="Birds""#, sheet)], &parts)
}

pub fn create_commented_sheet(sheet: &str, reference: &str, text: &str) -> Vec<u8> {
    let runs = format!("<r><t>Ann:</t></r><r><t>&#10;{text}</t></r>");
    let xml = format!(r#"<list><comment ref="{reference}"><text>{runs}</text></comment></list>"#);
    create_sheet_with_part(sheet, "comments", &xml)
}

/// Replaces `pattern` in every entry.
pub fn replace_xml(workbook: &[u8], pattern: &str, replacement: &str) -> Vec<u8> {
    let mut archive = zip::ZipArchive::new(Cursor::new(workbook)).unwrap();
    create_archive(&Vec::from_iter((0..archive.len()).map(|index| {
        let (mut entry, mut xml) = (archive.by_index(index).unwrap(), String::new());
        entry.read_to_string(&mut xml).unwrap();
        let name = entry.name().unwrap().to_string();
        (name, xml.replace(pattern, replacement))
    })))
}

/// `input` has a number or the XML of a cell, and the format code of the style 5.
pub fn create_formatted_cell(input: &str) -> Vec<u8> {
    let [value, code] = split_input(input);
    let cell = match value.parse::<f64>() {
        Ok(_) => format!(r#"<c s="5"><v>{value}</v></c>"#),
        Err(_) => value.into(),
    };
    let workbook = create_single_sheet(&create_sheet(&format!("species,value\nHeron,{cell}")));
    let code = code.replace('"', "&quot;").replace('<', "&lt;");
    replace_xml(&workbook, "Code=\"000\"", &format!("Code=\"{code}\""))
}
