//! Splits payloads into one column of values per JSON key, so that similar bytes are compressed together.
//!
//! A payload is a chain of fields. Each is a separator, such as `","year":`, a value, and the index
//! of the next field's column. Any split is lossless, so nothing here depends on valid JSON: bytes
//! in which no key is found are one value.

use std::borrow::Cow;

use foldhash::HashMap;
use memchr::{memchr, memchr2, memchr3};

use serde::{Deserialize, Serialize};

use super::dates::{is_date_column, toggle_date};
use super::dictionary::Dictionary;
use super::sections::{SectionWriter, take_integers};
use super::{
    MAX_BATCH_BYTES, append_value, check_limit, describe_violation, take_bytes, take_value,
};
use crate::NetError;

/// The column at which each payload starts, with an empty value. As a successor it ends the payload.
const START: u8 = 0;
/// The column without a separator, whose value is the rest of the payload.
const REMAINDER: u8 = 1;
const MAX_COLUMN_COUNT: usize = 256;
const MAX_SEPARATOR_BYTES: usize = 128;
/// Fewer payloads compress better whole.
const MIN_SPLIT_PAYLOAD_COUNT: usize = 16;
/// A payload is split into at most one field per this many bytes, besides `START` and `REMAINDER`.
const MIN_MEAN_FIELD_BYTES: usize = 4;
const MAX_FIELD_COUNT: usize = MAX_BATCH_BYTES / MIN_MEAN_FIELD_BYTES;
/// A column without a repetition among this many first values gets no dictionary.
const DICTIONARY_SAMPLE_COUNT: usize = 128;
/// Numbers and dates up to this length are transposed, which gives each position its own statistics.
const MAX_TRANSPOSED_LENGTH: usize = 32;
/// With fewer values, the positions would share a block anyway.
const MIN_TRANSPOSED_COUNT: usize = 64;

/// The dictionaries of a stream, by the separator of their column.
pub(super) type Dictionaries = HashMap<Vec<u8>, Dictionary>;

#[derive(Serialize, Deserialize)]
enum Coding {
    Plain,
    Dictionary,
    /// The values after [`toggle_date`].
    Date,
}

#[derive(Default)]
struct FieldColumn<'a> {
    separator: &'a [u8],
    values: Vec<&'a [u8]>,
    /// The timestamp of each value's record.
    timestamps: Vec<i64>,
    successors: Vec<u8>,
}

pub(super) fn write_payloads(
    writer: &mut SectionWriter,
    dictionaries: &mut Dictionaries,
    payloads: &[(&[u8], i64)],
) {
    let columns = split_payloads(payloads);
    append_value(&mut writer.bytes, &columns.len());
    for column in &columns {
        append_value(&mut writer.bytes, &(column.values.len(), column.separator));
    }
    writer.end_section();
    for column in &columns {
        writer.bytes.extend_from_slice(&column.successors);
    }
    writer.end_section();
    let mut used_dictionaries = Vec::new();
    for column in &columns {
        let mut dictionary = dictionaries.remove(column.separator).unwrap_or_default();
        let dated_values = (column.values.iter().copied()).zip(column.timestamps.iter().copied());
        if is_date_column(dated_values.clone()) {
            let mut bytes = column.values.concat();
            let mut rest = &mut bytes[..];
            let residuals = Vec::from_iter(dated_values.map(|(value, timestamp)| {
                let residual;
                (residual, rest) = std::mem::take(&mut rest).split_at_mut(value.len());
                toggle_date(residual, timestamp);
                &*residual
            }));
            append_value(&mut writer.bytes, &Coding::Date);
            write_values(writer, &residuals);
        } else if let Some(references) = encode_references(&mut dictionary, &column.values) {
            let new_values = references
                .iter()
                .zip(&column.values)
                .filter(|(it, _)| **it == 0);
            append_value(&mut writer.bytes, &Coding::Dictionary);
            writer.write_integers(&references);
            write_values(writer, &Vec::from_iter(new_values.map(|(_, value)| *value)));
            used_dictionaries.push((column.separator.into(), dictionary));
        } else {
            append_value(&mut writer.bytes, &Coding::Plain);
            write_values(writer, &column.values);
        }
    }
    dictionaries.extend(used_dictionaries);
}

fn split_payloads<'a>(payloads: &[(&'a [u8], i64)]) -> Vec<FieldColumn<'a>> {
    let mut columns = vec![FieldColumn::default(), FieldColumn::default()];
    let mut indexes = HashMap::<&[u8], u8>::default();
    for &(payload, timestamp) in payloads {
        let (mut rest, mut current) = (payload, usize::from(START));
        let mut remaining_count = match payloads.len() {
            MIN_SPLIT_PAYLOAD_COUNT.. => payload.len() / MIN_MEAN_FIELD_BYTES,
            _ => 0,
        };
        // Unlike `&[]`, this has a valid address. Vectorized comparisons are slow without one.
        columns[current].values.push(&rest[..0]);
        while !rest.is_empty() {
            // Most payloads have the keys of the previous one.
            let predicted = (columns[current].successors.last().copied()).filter(|&index| {
                index > REMAINDER && rest.starts_with(columns[usize::from(index)].separator)
            });
            let find_column = || {
                let separator = find_separator(rest, current == usize::from(START))?;
                if columns.len() < MAX_COLUMN_COUNT && !indexes.contains_key(separator) {
                    indexes.insert(separator, columns.len() as u8);
                    columns.push(FieldColumn {
                        separator,
                        ..FieldColumn::default()
                    });
                }
                indexes.get(separator).copied()
            };
            let next = match remaining_count {
                0 => REMAINDER,
                _ => predicted.or_else(find_column).unwrap_or(REMAINDER),
            };
            remaining_count = remaining_count.saturating_sub(1);
            columns[current].successors.push(next);
            current = next.into();
            let column = &mut columns[current];
            rest = &rest[column.separator.len()..];
            let value;
            (value, rest) = rest.split_at(measure_value(column.separator, rest));
            column.values.push(value);
            column.timestamps.push(timestamp);
        }
        columns[current].successors.push(START);
    }
    columns
}

/// The bytes up to the next value that is no object, or the closing bytes of the payload.
fn find_separator(text: &[u8], is_first: bool) -> Option<&[u8]> {
    let text = &text[..text.len().min(MAX_SEPARATOR_BYTES)];
    for colon in memchr::memchr_iter(b':', text).filter(|&it| text[..it].ends_with(b"\"")) {
        let start = text.len() - text[colon + 1..].trim_ascii_start().len();
        match text.get(start)? {
            b'{' => {}
            b'"' | b'[' => return Some(&text[..=start]),
            _ => return Some(&text[..start]),
        }
    }
    (!is_first && text.len() <= 2 * MIN_MEAN_FIELD_BYTES).then_some(text)
}

/// The length of the value at the start of `text`, which follows `separator`.
fn measure_value(separator: &[u8], text: &[u8]) -> usize {
    let end = match separator.last() {
        None => None,
        Some(b'"') => find_closing_quote(text),
        Some(b'[') => memchr(b']', text),
        Some(_) => memchr3(b',', b'}', b']', text),
    };
    end.unwrap_or(text.len())
}

fn find_closing_quote(text: &[u8]) -> Option<usize> {
    let mut offset = 0;
    loop {
        offset += memchr2(b'"', b'\\', text.get(offset..)?)?;
        if text[offset] == b'"' {
            return Some(offset);
        }
        offset += 2;
    }
}

/// `None` if too few values repeat.
fn encode_references(dictionary: &mut Dictionary, values: &[&[u8]]) -> Option<Vec<u64>> {
    let (mut references, mut new_count) = (Vec::with_capacity(values.len()), 0);
    let mut previous = None;
    for &value in values {
        let reference = match previous {
            Some((other, reference @ 1..)) if other == value => reference,
            _ => dictionary.encode_value(value),
        };
        previous = Some((value, reference));
        references.push(reference);
        new_count += usize::from(reference == 0);
        if (references.len(), new_count) == (DICTIONARY_SAMPLE_COUNT, references.len()) {
            return None;
        }
    }
    (4 * new_count <= 3 * values.len()).then_some(references)
}

fn write_values(writer: &mut SectionWriter, values: &[&[u8]]) {
    let is_numeric = |value: &&[u8]| {
        value.len() <= MAX_TRANSPOSED_LENGTH && !value.iter().any(u8::is_ascii_lowercase)
    };
    let is_transposed = values.len() >= MIN_TRANSPOSED_COUNT && values.iter().all(is_numeric);
    append_value(&mut writer.bytes, &is_transposed);
    writer.write_integers(&Vec::from_iter(values.iter().map(|it| it.len() as u64)));
    if is_transposed {
        // Positions count from the end, which aligns the digits of numbers.
        for position in 1..=values.iter().map(|value| value.len()).max().unwrap_or(0) {
            let get_byte = |value: &&[u8]| Some(value[value.len().checked_sub(position)?]);
            writer.bytes.extend(values.iter().filter_map(get_byte));
            writer.end_section();
        }
    } else {
        (values.iter()).for_each(|value| writer.bytes.extend_from_slice(value));
        writer.end_section();
    }
}

/// The fields of one column that have not been read.
struct ColumnReader<'a> {
    separator: &'a [u8],
    successors: std::slice::Iter<'a, u8>,
    /// The range of each value in `values`.
    value_ranges: std::vec::IntoIter<(u32, u32)>,
    values: ValueBytes<'a>,
}

enum ValueBytes<'a> {
    Plain(Cow<'a, [u8]>),
    Dictionary(Dictionary),
    Date(Cow<'a, [u8]>),
}

/// Reads what [`write_payloads`] wrote.
pub(super) struct PayloadReader<'a> {
    columns: Vec<ColumnReader<'a>>,
    /// The total size of the fields, each of which is read at most once.
    pub byte_count: usize,
}

impl<'a> PayloadReader<'a> {
    pub fn take_columns(
        input: &mut &'a [u8],
        dictionaries: &mut Dictionaries,
    ) -> Result<Self, NetError> {
        let column_count = take_value(input)?;
        check_limit("column count", column_count, MAX_COLUMN_COUNT)?;
        let (mut headers, mut field_count) = (Vec::new(), 0_usize);
        for _ in 0..column_count {
            let (value_count, separator_length): (usize, usize) = take_value(input)?;
            field_count = field_count.saturating_add(value_count);
            check_limit("field count", field_count, MAX_FIELD_COUNT)?;
            headers.push((value_count, take_bytes(input, separator_length)?));
        }
        let mut successors = take_bytes(input, field_count)?;
        let (mut columns, mut byte_count) = (Vec::with_capacity(column_count), 0_usize);
        for (value_count, separator) in headers {
            let mut dictionary = dictionaries.remove(separator).unwrap_or_default();
            let (value_ranges, values) = match take_value(input)? {
                Coding::Plain => take_values(input, value_count)
                    .map(|(ranges, bytes)| (ranges, ValueBytes::Plain(bytes)))?,
                Coding::Date => take_values(input, value_count)
                    .map(|(ranges, bytes)| (ranges, ValueBytes::Date(bytes)))?,
                Coding::Dictionary => {
                    let references = take_integers(input, value_count)?;
                    let new_count = references.iter().filter(|&&it| it == 0).count();
                    let (ranges, bytes) = take_values(input, new_count)?;
                    let new_values = ranges
                        .iter()
                        .map(|&(start, end)| &bytes[start as usize..end as usize]);
                    let ranges = dictionary.decode_references(&references, new_values)?;
                    (ranges, ValueBytes::Dictionary(dictionary))
                }
            };
            byte_count = (value_ranges.iter()).fold(byte_count, |sum, (start, end)| {
                sum.saturating_add(separator.len() + (end - start) as usize)
            });
            columns.push(ColumnReader {
                separator,
                successors: take_bytes(&mut successors, value_count)?.iter(),
                value_ranges: value_ranges.into_iter(),
                values,
            });
        }
        Ok(Self {
            columns,
            byte_count,
        })
    }

    /// Returns the dictionaries that [`Self::take_columns`] took.
    pub fn store_dictionaries(self, dictionaries: &mut Dictionaries) {
        for column in self.columns {
            if let ValueBytes::Dictionary(dictionary) = column.values {
                dictionaries.insert(column.separator.into(), dictionary);
            }
        }
    }

    pub fn append_next_payload(
        &mut self,
        output: &mut Vec<u8>,
        timestamp: i64,
    ) -> Result<(), NetError> {
        let mut index = START;
        loop {
            let describe_end =
                || describe_violation(format!("column {index} has no further field"));
            let column = (self.columns.get_mut(usize::from(index))).ok_or_else(describe_end)?;
            let field = column.value_ranges.next().zip(column.successors.next());
            let ((start, end), &successor) = field.ok_or_else(describe_end)?;
            output.extend_from_slice(column.separator);
            let (offset, range) = (output.len(), start as usize..end as usize);
            match &column.values {
                ValueBytes::Plain(bytes) => output.extend_from_slice(&bytes[range]),
                ValueBytes::Dictionary(dictionary) => {
                    output.extend_from_slice(&dictionary.bytes[range])
                }
                ValueBytes::Date(bytes) => {
                    output.extend_from_slice(&bytes[range]);
                    toggle_date(&mut output[offset..], timestamp);
                }
            }
            if successor == START {
                return Ok(());
            }
            index = successor;
        }
    }
}

/// The range of each value in the bytes, and the bytes.
type Values<'a> = (Vec<(u32, u32)>, Cow<'a, [u8]>);

fn take_values<'a>(input: &mut &'a [u8], count: usize) -> Result<Values<'a>, NetError> {
    let is_transposed = take_value(input)?;
    let max_length = if is_transposed {
        MAX_TRANSPOSED_LENGTH
    } else {
        MAX_BATCH_BYTES
    };
    let (mut ranges, mut end) = (Vec::with_capacity(count), 0);
    for length in take_integers(input, count)? {
        check_limit("value length", length as usize, max_length)?;
        ranges.push((end as u32, (end + length as usize) as u32));
        end += length as usize;
        check_limit("column size", end, MAX_BATCH_BYTES)?;
    }
    let bytes = take_bytes(input, end)?;
    if !is_transposed || bytes.is_empty() {
        return Ok((ranges, bytes.into()));
    }
    let (mut values, mut rest) = (vec![0; end], bytes);
    let mut unfilled = ranges.clone();
    let min_length = (ranges.iter().map(|(start, end)| end - start).min()).unwrap_or(0);
    for position in 1..=MAX_TRANSPOSED_LENGTH as u32 {
        if position > min_length {
            unfilled.retain(|(start, end)| end - start >= position);
        }
        for ((_, end), byte) in unfilled.iter().zip(take_bytes(&mut rest, unfilled.len())?) {
            values[(end - position) as usize] = *byte;
        }
    }
    Ok((ranges, values.into()))
}
