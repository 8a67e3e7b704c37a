//! Runs tables of cases. A line is `input | arguments | check | ...`.
//!
//! ` ~ ` separates several inputs or argument lists, all of whose combinations are run. A line without
//! checks only adds inputs, and a line without an input uses the previous ones. An input can have the
//! escapes `\n`, `\r`, `\t` and `\u{20}`. A check is the name of an aspect of the result and its expected
//! text, in which `$` stands for the input.

use itertools::Itertools;

use super::*;

/// The inputs are the contents of files.
#[track_caller]
pub fn assert_texts(table: &str) {
    assert_template("{}", table);
}

/// Each input replaces `{}` in `template`.
#[track_caller]
pub fn assert_template(template: &str, table: &str) {
    assert_files(|input| template.replace("{}", input), table);
}

/// `table` has no inputs.
#[track_caller]
pub fn assert_file(content: impl AsRef<[u8]>, table: &str) {
    assert_files(|_| &content, table);
}

#[track_caller]
pub fn assert_files<T: AsRef<[u8]>>(create_file: impl Fn(&str) -> T, table: &str) {
    let (mut inputs, mut has_run) = (vec![String::new()], true);
    for line in table.lines().filter(|line| !line.trim().is_empty()) {
        let line = format!(" {line}");
        let fields = line.split(" |").map(str::trim).collect_vec();
        if !fields[0].is_empty() {
            inputs.retain(|_| !has_run);
            inputs.extend(fields[0].split(" ~ ").map(unescape));
        }
        has_run = fields.len() > 1;
        assert_ne!(fields.len(), 2, "{line:?} has no check");
        let argument_lists = fields.get(1).into_iter().flat_map(|text| text.split('~'));
        for (input, arguments) in inputs.iter().cartesian_product(argument_lists) {
            for check in &fields[2..] {
                let (aspect, expected) = check.split_once(' ').unwrap();
                let expected = expected.replace('$', input.trim());
                let actual = describe_result(create_file(input), arguments, aspect);
                let is_part = ["error", "note"].contains(&aspect) && actual.contains(&expected);
                assert!(
                    is_part || actual == expected,
                    "{input:?} with {arguments:?}: expected {aspect} {expected:?}, but got {actual:?}"
                );
            }
        }
    }
    assert!(has_run, "the last inputs have no check");
}

fn describe_result(content: impl AsRef<[u8]>, arguments: &str, aspect: &str) -> String {
    if ["error", "kind", "choices"].contains(&aspect) {
        let Err(error) = validate_content(content, arguments) else {
            return "success".into();
        };
        let question = Question::from_error(&error);
        return match aspect {
            "kind" => format!("{:?}", question.kind),
            "choices" => question
                .choices
                .iter()
                .map(|choice| &choice.option)
                .join(" "),
            _ => format!("{error:#}"),
        };
    }
    let file = match validate_content(content, arguments) {
        Ok(file) => file,
        Err(_) if aspect == "note" => return "an error".into(),
        Err(error) => return format!("{error:#}"),
    };
    let preview = file.create_preview(None).unwrap();
    let timestamps = preview.first_row_timestamps.iter();
    match aspect {
        "rows" => preview.row_count.to_string(),
        "payloads" => read_payloads(&file).join(" "),
        "cells" => preview
            .first_rows
            .iter()
            .map(|row| row.join(","))
            .join(" / "),
        "columns" => preview.columns.join(","),
        "dropped" => preview.dropped_columns.join(","),
        "header" => format!("{:?}", preview.header_line),
        "locations" => preview.first_row_locations.join(", "),
        "note" => preview.notes.join("\n"),
        "times" => timestamps
            .map(|text| text.as_deref().unwrap_or("none").replace("T00:00:00Z", ""))
            .join(" "),
        _ => panic!("the aspect {aspect:?} is unknown"),
    }
}

fn unescape(text: &str) -> String {
    let text = text.replace(r"\n", "\n").replace(r"\r", "\r");
    let text = text.replace(r"\t", "\t");
    let Some((prefix, suffix)) = text.split_once(r"\u{") else {
        return text;
    };
    let (digits, suffix) = suffix.split_once('}').unwrap();
    let character = char::from_u32(u32::from_str_radix(digits, 16).unwrap());
    format!("{prefix}{}{}", character.unwrap(), unescape(suffix))
}

/// Splits an input that has several values.
pub fn split_input<const COUNT: usize>(input: &str) -> [&str; COUNT] {
    input.split(" & ").collect_array().unwrap()
}
