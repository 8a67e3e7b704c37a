//! What a side says about one region, and its encoding.

use lumen_core::Timestamp;

use crate::RoundError;
use crate::bits::{BitReader, BitWriter};
use crate::histogram::Histogram;
use crate::region::{ALL_QUANTA, MAX_FANOUT, MAX_TIME_BOUNDARIES, MAX_TIME_EXPONENT, Split};
use crate::sketch::MAX_CAPACITY;
use crate::snapshot::FINGERPRINT_BITS;

pub(crate) const MAX_LIST_LENGTH: usize = 1 << 16;
/// The largest record count that a side may claim.
pub(crate) const MAX_COUNT: u64 = 1 << 30;
/// The width of the field that holds a filter's `tag_bits` minus 1.
const TAG_WIDTH_BITS: u32 = 4;
pub(crate) const MAX_FILTER_TAG_BITS: u32 = 1 << TAG_WIDTH_BITS;

/// A listed record. A list of n items divides its region's addresses into n buckets, so a tag is
/// compared with one other tag on average, however long the list is.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ListItem {
    pub bucket: u32,
    pub tag: u32,
}

pub(crate) enum Action {
    /// Closes the region.
    Done,
    /// The sender's count and fingerprint. Needs a reply.
    Summary { count: usize, fingerprint: u32 },
    /// A summary with the distribution of the sender's records. Needs a reply.
    Histogram {
        histogram: Histogram,
        fingerprint: u32,
    },
    /// The sender has no record in the region, so the receiver sends all of its own.
    Empty,
    /// All the sender's records, in bucket order. Needs `IndexRequest` or `Done` as the reply.
    List(Vec<ListItem>),
    /// A list whose tags are so short that some match by chance. Needs `IndexRequest` as the reply,
    /// followed by an action on the records that matched.
    Filter { tag_bits: u32, items: Vec<ListItem> },
    /// The ascending indexes of the listed records that the sender lacks.
    IndexRequest(Vec<usize>),
    /// The sender's count and sketch. Needs a reply.
    Sketch { count: usize, sums: Vec<u32> },
    /// The decoded tags of the records that the sender lacks.
    TagRequest(Vec<u32>),
    /// Replaces the region by its children. The sender's next actions are about them.
    Split(Split),
}

/// The state of one message's encoding: each count is relative to the previous one.
#[derive(Default)]
pub(crate) struct ActionCodec {
    previous_count: usize,
}

impl ActionCodec {
    pub fn write_action(&mut self, writer: &mut BitWriter, action: &Action) {
        match action {
            Action::Sketch { count, sums } => {
                writer.write_unary(0);
                self.write_count(writer, *count);
                write_words(writer, sums);
            }
            Action::TagRequest(tags) => {
                writer.write_unary(1);
                write_words(writer, tags);
            }
            Action::Done => writer.write_unary(2),
            Action::Summary { count, fingerprint } => {
                writer.write_unary(3);
                self.write_count(writer, *count);
                writer.write_bits((*fingerprint).into(), FINGERPRINT_BITS);
            }
            Action::Empty => writer.write_unary(4),
            Action::List(items) => {
                writer.write_unary(5);
                write_list(writer, items, u32::BITS);
            }
            Action::IndexRequest(indexes) => {
                writer.write_unary(6);
                write_indexes(writer, indexes);
            }
            Action::Split(split) => {
                writer.write_unary(7);
                write_split(writer, split);
            }
            Action::Filter { tag_bits, items } => {
                writer.write_unary(9);
                writer.write_bits((*tag_bits - 1).into(), TAG_WIDTH_BITS);
                write_list(writer, items, *tag_bits);
            }
            Action::Histogram {
                histogram,
                fingerprint,
            } => {
                writer.write_unary(10);
                self.write_histogram(writer, histogram);
                writer.write_bits((*fingerprint).into(), FINGERPRINT_BITS);
            }
        }
    }

    pub fn write_end(self, writer: &mut BitWriter) {
        writer.write_unary(8);
    }

    /// Returns `None` at the end of the message.
    pub fn read_action(&mut self, reader: &mut BitReader) -> Result<Option<Action>, RoundError> {
        Ok(Some(match reader.read_unary(10)? {
            0 => Action::Sketch {
                count: self.read_count(reader)?,
                sums: read_words(reader)?,
            },
            1 => Action::TagRequest(read_words(reader)?),
            2 => Action::Done,
            3 => Action::Summary {
                count: self.read_count(reader)?,
                fingerprint: reader.read_bits(FINGERPRINT_BITS)? as u32,
            },
            4 => Action::Empty,
            5 => Action::List(read_list(reader, u32::BITS)?),
            6 => Action::IndexRequest(read_indexes(reader)?),
            7 => Action::Split(read_split(reader)?),
            8 => return Ok(None),
            9 => {
                let tag_bits = reader.read_bits(TAG_WIDTH_BITS)? as u32 + 1;
                let items = read_list(reader, tag_bits)?;
                Action::Filter { tag_bits, items }
            }
            _ => Action::Histogram {
                histogram: self.read_histogram(reader)?,
                fingerprint: reader.read_bits(FINGERPRINT_BITS)? as u32,
            },
        }))
    }

    fn write_histogram(&mut self, writer: &mut BitWriter, histogram: &Histogram) {
        writer.write_number(histogram.counts.len() as u64 - 1, 4);
        for count in &histogram.counts {
            self.write_count(writer, *count);
        }
        let [sample_count, sum, square_sum] = histogram.time_moments;
        writer.write_number(sample_count as u64, 8);
        writer.write_bits(sum as u64, i64::BITS);
        writer.write_bits(square_sum as u64, i64::BITS);
    }

    fn read_histogram(&mut self, reader: &mut BitReader) -> Result<Histogram, RoundError> {
        let counts: Vec<_> = (0..=reader.read_number(4, MAX_FANOUT as u64 - 1)?)
            .map(|_| self.read_count(reader))
            .collect::<Result<_, _>>()?;
        if counts.iter().map(|count| *count as u64).sum::<u64>() > MAX_COUNT {
            return Err(RoundError::Malformed);
        }
        let time_moments = [
            reader.read_number(8, MAX_COUNT)? as i64,
            reader.read_bits(i64::BITS)? as i64,
            reader.read_bits(i64::BITS)? as i64,
        ];
        Ok(Histogram {
            counts,
            time_moments,
        })
    }

    /// The counts of equal address parts differ by about their square root.
    fn get_count_order(&self) -> u32 {
        (self.previous_count + 1).ilog2() / 2 + 1
    }

    fn write_count(&mut self, writer: &mut BitWriter, count: usize) {
        writer.write_signed_number(
            count as i64 - self.previous_count as i64,
            self.get_count_order(),
        );
        self.previous_count = count;
    }

    fn read_count(&mut self, reader: &mut BitReader) -> Result<usize, RoundError> {
        let count =
            self.previous_count as i64 + reader.read_signed_number(self.get_count_order())?;
        if !(0..=MAX_COUNT as i64).contains(&count) {
            return Err(RoundError::Malformed);
        }
        self.previous_count = count as usize;
        Ok(self.previous_count)
    }
}

/// Writes 1 to `MAX_CAPACITY` sums or tags.
pub(crate) fn write_words(writer: &mut BitWriter, words: &[u32]) {
    writer.write_bits(words.len() as u64 - 1, MAX_CAPACITY.ilog2());
    words
        .iter()
        .for_each(|word| writer.write_bits((*word).into(), u32::BITS));
}

pub(crate) fn read_words(reader: &mut BitReader) -> Result<Vec<u32>, RoundError> {
    (0..=reader.read_bits(MAX_CAPACITY.ilog2())?)
        .map(|_| Ok(reader.read_bits(u32::BITS)? as u32))
        .collect()
}

fn write_list(writer: &mut BitWriter, items: &[ListItem], tag_bits: u32) {
    writer.write_number(items.len() as u64, 4);
    let mut bucket = 0;
    for item in items {
        writer.write_unary((item.bucket - bucket).into());
        writer.write_bits(item.tag.into(), tag_bits);
        bucket = item.bucket;
    }
}

fn read_list(reader: &mut BitReader, tag_bits: u32) -> Result<Vec<ListItem>, RoundError> {
    let length = reader.read_number(4, MAX_LIST_LENGTH as u64)?;
    let mut bucket = 0;
    let read_item = |_| {
        bucket += reader.read_unary(length - 1 - bucket)?;
        Ok(ListItem {
            bucket: bucket as u32,
            tag: reader.read_bits(tag_bits)? as u32,
        })
    };
    (0..length).map(read_item).collect()
}

fn write_indexes(writer: &mut BitWriter, indexes: &[usize]) {
    writer.write_number(indexes.len() as u64, 1);
    let mut next_index = 0;
    for index in indexes {
        writer.write_number((index - next_index) as u64, 1);
        next_index = index + 1;
    }
}

fn read_indexes(reader: &mut BitReader) -> Result<Vec<usize>, RoundError> {
    let length = reader.read_number(1, MAX_LIST_LENGTH as u64)?;
    let mut next_index = 0;
    let read_index = |_| {
        next_index += reader.read_number(1, MAX_LIST_LENGTH as u64)? + 1;
        Ok((next_index - 1) as usize)
    };
    (0..length).map(read_index).collect()
}

fn write_split(writer: &mut BitWriter, split: &Split) {
    match *split {
        Split::Address { fanout } => {
            writer.write_unary(0);
            writer.write_number(fanout as u64 - 2, 2);
        }
        Split::Time {
            end,
            exponent,
            boundary_count,
        } => {
            writer.write_unary(1);
            writer.write_number((end - ALL_QUANTA.start) as u64, MAX_TIME_EXPONENT);
            writer.write_number(exponent.map_or(0, |exponent| exponent + 1).into(), 3);
            writer.write_number(boundary_count as u64 - 1, 3);
        }
        Split::Tags(ref tags) => {
            writer.write_unary(3);
            write_words(writer, tags);
        }
        Split::Hash => writer.write_unary(4),
        Split::Gap([start, end]) => {
            writer.write_unary(2);
            writer.write_bits(start.0 as u64, i64::BITS);
            writer.write_bits(end.0 as u64, i64::BITS);
        }
    }
}

fn read_split(reader: &mut BitReader) -> Result<Split, RoundError> {
    Ok(match reader.read_unary(4)? {
        0 => Split::Address {
            fanout: reader.read_number(2, MAX_FANOUT as u64 - 2)? as usize + 2,
        },
        1 => Split::Time {
            end: ALL_QUANTA.start
                + reader.read_number(MAX_TIME_EXPONENT, 1 << MAX_TIME_EXPONENT)? as i64,
            exponent: (reader.read_number(3, u64::from(MAX_TIME_EXPONENT) + 1)? as u32)
                .checked_sub(1),
            boundary_count: reader.read_number(3, MAX_TIME_BOUNDARIES as u64 - 1)? as usize + 1,
        },
        3 => Split::Tags(read_words(reader)?),
        4 => Split::Hash,
        _ => Split::Gap(
            [reader.read_bits(i64::BITS)?, reader.read_bits(i64::BITS)?]
                .map(|bits| Timestamp(bits as i64)),
        ),
    })
}
