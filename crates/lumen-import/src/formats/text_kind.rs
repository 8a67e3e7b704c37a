//! Tells tables and JSON from markup, prose and other text.

use anyhow::bail;
use encoding_rs::UTF_8;

use super::delimited::Dialect;
use super::layout::Layout;
use super::refuse_content;
use super::row::Row;
use crate::vocabulary::{has_listed_word, is_observation_column};
use crate::{ImportFormat, ImportOptions, Question};

/// Formats by the start of their first line, in lowercase.
const SIGNATURES: [(&str, &str); 8] = [
    ("begin:vcard", "a vCard file"),
    ("begin:vcalendar", "an iCalendar file"),
    ("lumen-author-key", "a secret author key"),
    ("-----begin", "a PEM key or certificate"),
    ("#!/", "a script"),
    ("mime-version:", "an email message"),
    ("return-path:", "an email message"),
    ("$gp", "an NMEA log"),
];
const MARKUP_KINDS: [(&str, &str); 5] = [
    ("<gpx", "a GPX file"),
    ("<kml", "a KML file"),
    ("<html", "an HTML page"),
    ("<table", "an HTML page"),
    ("<svg", "an SVG image"),
];
const SENTENCE_ENDINGS: [char; 7] = ['.', '!', '?', ':', '。', '！', '？'];
const NOTES_WORDS: &str = "note notes remarks comment comments";
const MAX_WORDS_IN_VALUE: usize = 5;
const MIN_WORDS_IN_WRAPPED_LINE: usize = 8;

/// `prefix` is the start of the file.
pub fn infer_text_format(prefix: &[u8], options: &ImportOptions) -> anyhow::Result<ImportFormat> {
    // This byte order mark starts with that of UTF-16LE.
    if prefix.starts_with(&[0xff, 0xfe, 0, 0]) {
        bail!(refuse_content("text in UTF-32 instead of UTF-8"));
    }
    let text = UTF_8.decode(prefix).0.trim_start().to_lowercase();
    if is_markup(&text) {
        let kind = MARKUP_KINDS.iter().find(|(tag, _)| text.contains(tag));
        let kind = kind.map_or("an XML or HTML document", |(_, kind)| kind);
        bail!(refuse_content(kind));
    }
    let mut lines = text.lines().map(str::trim).filter(|line| !line.is_empty());
    // The JSON reader names the line of a comment or code fence.
    let is_content = |line: &&str| !line.starts_with(['`', '#', '/']);
    let first_line = lines.clone().find(is_content).unwrap_or_default();
    let array_content = text.strip_prefix('[').map(str::trim_start);
    if first_line == "["
        || first_line.starts_with("[{")
        || array_content.is_some_and(|content| content.starts_with(['{', '[', ']', '"']))
        || first_line.starts_with('{') && first_line.ends_with(['[', '{']) && text.contains('\n')
    {
        return Ok(ImportFormat::Json);
    } else if first_line.starts_with('{') {
        return Ok(ImportFormat::Jsonl);
    } else if options.header_line.is_some()
        || options.format.unwrap_or_default() != ImportFormat::Csv
    {
        return Ok(ImportFormat::Csv);
    }
    if let Some((_, kind)) = SIGNATURES.iter().find(|(start, _)| text.starts_with(start)) {
        bail!(refuse_content(kind));
    }
    let prose_count = lines.clone().filter(|line| is_prose(line)).count();
    let is_header = |line: &str| {
        !line.ends_with(SENTENCE_ENDINGS)
            && line.contains(',')
            && line.split(',').all(|name| count_words(name) <= 3)
            && line.split(',').any(is_observation_column)
    };
    // Long titles can outnumber the rows of a short table.
    let is_tabular = |line: &&str| !has_only_punctuation(line);
    if 2 * prose_count > lines.clone().count()
        && lines.clone().filter(is_tabular).count() < 2
        && !lines.any(is_header)
    {
        bail!(refuse_plain_text(1));
    }
    Ok(ImportFormat::Csv)
}

/// A header such as `<5 mm` or `<id>,<name>` is no markup.
fn is_markup(text: &str) -> bool {
    let Some((tag, suffix)) = text.strip_prefix('<').and_then(|text| text.split_once('>')) else {
        return false;
    };
    tag.starts_with(|character: char| character.is_alphabetic() || "?!".contains(character))
        && !suffix.starts_with([',', ';', '|'])
}

/// Whether each separator in `line` could be punctuation.
fn has_only_punctuation(line: &str) -> bool {
    let precedes_space = |(index, _)| matches!(line.as_bytes().get(index + 1), None | Some(b' '));
    !line.contains(['\t', '|']) && line.match_indices([',', ';']).all(precedes_space)
}

fn count_words(text: &str) -> usize {
    text.split_whitespace().count()
}

fn is_prose(line: &str) -> bool {
    let word_count = line.split_whitespace().count();
    let is_sentence = line.ends_with(SENTENCE_ENDINGS) && (word_count > 1 || !line.is_ascii());
    has_only_punctuation(line)
        && (is_sentence
            || word_count >= MIN_WORDS_IN_WRAPPED_LINE * (1 + line.matches([',', ';']).count()))
}

/// Any text is a table with one column, and most prose and source code is one with two. So a header
/// without a usual name must at least consist of names.
/// `dialect` is `None` for a sheet.
pub fn check_for_plain_text(layout: &Layout, dialect: Option<Dialect>) -> Result<(), Question> {
    let Layout { header, sample, .. } = layout;

    let has_usual_name = header
        .iter_values()
        .any(|name| count_words(name) <= 2 && is_observation_column(name));
    let is_plain_text = if header.get_width() == 1 {
        let name = header.get_text(0).trim();
        let is_free_text = |row: &&Row| {
            let text = row.get_text(0).trim();
            let is_list_item = text.starts_with(['-', '*', '#'])
                || text.contains([':', '=']) && text.contains(char::is_alphabetic);
            // Columns that are separated by spaces have as many words as their header.
            let has_columns = count_words(name) > 1
                && count_words(text) >= count_words(name)
                && text.contains(char::is_numeric);
            is_list_item && count_words(text) > 1
                || has_columns
                || count_words(text) > MAX_WORDS_IN_VALUE
        };
        // A title above short lines, as in a shopping list, has the shape of a table too.
        let count_values = |is_counted: fn(&str) -> bool| {
            let texts = sample.iter().map(|row| row.text.trim());
            texts.filter(|text| is_counted(text)).count()
        };
        let is_list = if has_listed_word(NOTES_WORDS, name) {
            2 * count_values(|text| text.contains(' ')) > sample.len()
        } else {
            let code_count =
                count_values(|text| text.contains(char::is_numeric) && !text.contains(' '));
            !has_usual_name
                && name.len() > 1
                && (2 * code_count < sample.len() || !name.starts_with(char::is_alphabetic))
        };
        // The check of the header asks about a title with a blank line below it.
        is_list && sample.first().is_some_and(|row| row.blank_line_count == 0)
            || name.contains(['.', ':', '=', '#', '[', '*', '!', ','])
            || name.contains("  ")
            || header.get_cell_count() > 1 && !has_usual_name
            || count_words(name) > 1 && !has_usual_name
            || 2 * sample.iter().filter(is_free_text).count() >= sample.len().max(1)
    } else {
        let is_fragment = |name: &str| {
            name.matches(['(', '[', '{']).count() != name.matches([')', ']', '}']).count()
                || dialect
                    .is_some_and(|dialect| dialect.has_separator_space && dialect.separator == ',')
                    && count_words(name) > 2
        };
        !has_usual_name && header.iter_values().any(is_fragment)
    };
    match is_plain_text {
        true => Err(refuse_plain_text(header.line_number)),
        false => Ok(()),
    }
}

fn refuse_plain_text(header_line: u64) -> Question {
    let kind = "plain text, such as a letter, source code or columns separated by spaces";
    let label = format!("It is a table with its header on line {header_line}");
    refuse_content(kind).with_choice(&label, "header_line", header_line)
}
