//! A seeded generator of signed field observations, for the demo, tests and benchmarks.
//!
//! Records average 400 B. Authors and taxa are Zipf-distributed, each author's clock is up to
//! 4 minutes off, and 16% of the records are late uploads.

use std::ops::Range;
use std::sync::OnceLock;
use std::time::Duration;

use lumen_core::{SecretKey, Timestamp, VerifiedRecord};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::Zipf;
use rayon::prelude::*;

/// The time that the archive's history spans, which is also the longest delay of a late upload.
pub const ARCHIVE_DURATION: Duration = Duration::from_hours(3 * 365 * 24);
/// One week.
pub const WEEK: Duration = Duration::from_hours(7 * 24);

const AUTHOR_COUNT: usize = 40_000;
const TAXON_COUNT: usize = 4_000;
const LATE_UPLOAD_FRACTION: f64 = 0.16;
const MIN_UPLOAD_DELAY: Duration = Duration::from_hours(1);
const MAX_CLOCK_OFFSET_US: i64 = 240_000_000;

/// The independent random sequences that derive from one seed.
#[derive(Clone, Copy)]
enum Sequence {
    Author,
    Taxon,
    Record,
    Arrival,
}

struct WorkloadAuthor {
    key: SecretKey,
    clock_offset_us: i64,
    latitude: f64,
    longitude: f64,
}

/// Generates records. Equal arguments and seeds give equal records, and different record indexes
/// give different records.
pub struct Workload {
    seed: u64,
    authors: Vec<OnceLock<Box<WorkloadAuthor>>>,
}

impl Workload {
    /// Creates a generator.
    pub fn new(seed: u64) -> Self {
        Self {
            seed,
            authors: (0..AUTHOR_COUNT).map(|_| OnceLock::new()).collect(),
        }
    }

    /// Generates a record that reaches the network at `arrival`. Its timestamp is at most
    /// 4 minutes later.
    pub fn generate_record(&self, record_index: u64, arrival: Timestamp) -> VerifiedRecord {
        let (key, timestamp, payload) = self.generate_content(record_index, arrival);
        VerifiedRecord::sign(key, timestamp, payload.as_bytes())
            .expect("an observation is far below the payload limit")
    }

    /// The author key, timestamp and payload of [`Workload::generate_record`], unsigned.
    pub fn generate_content(
        &self,
        record_index: u64,
        arrival: Timestamp,
    ) -> (&SecretKey, Timestamp, String) {
        let (mut rng, author, timestamp) = self.draw_header(record_index, arrival);
        let payload = self.generate_observation(&mut rng, author, timestamp);
        (&author.key, timestamp, payload)
    }

    /// Generates records on all cores, with arrivals distributed uniformly over `arrivals`.
    pub fn generate_records(
        &self,
        record_indexes: Range<u64>,
        arrivals: Range<Timestamp>,
    ) -> Vec<VerifiedRecord> {
        let generate = |index| self.generate_record(index, self.draw_arrival(index, &arrivals));
        record_indexes.into_par_iter().map(generate).collect()
    }

    /// The arrival time that [`Workload::generate_records`] gives to a record.
    pub fn draw_arrival(&self, record_index: u64, arrivals: &Range<Timestamp>) -> Timestamp {
        let mut rng = self.create_rng(Sequence::Arrival, record_index);
        Timestamp(rng.random_range(arrivals.start.0..=arrivals.end.0))
    }

    /// The author key and timestamp of a record, for callers that supply their own payload.
    pub fn draw_author_and_timestamp(
        &self,
        record_index: u64,
        arrival: Timestamp,
    ) -> (&SecretKey, Timestamp) {
        let (_, author, timestamp) = self.draw_header(record_index, arrival);
        (&author.key, timestamp)
    }

    fn draw_header(
        &self,
        record_index: u64,
        arrival: Timestamp,
    ) -> (ChaCha8Rng, &WorkloadAuthor, Timestamp) {
        let mut rng = self.create_rng(Sequence::Record, record_index);
        let author = self.get_author(draw_zipf_index(&mut rng, AUTHOR_COUNT));
        let mut timestamp = Timestamp(arrival.0.saturating_add(author.clock_offset_us));
        if rng.random_bool(LATE_UPLOAD_FRACTION) {
            let log_uniform_factor = ARCHIVE_DURATION
                .div_duration_f64(MIN_UPLOAD_DELAY)
                .powf(rng.random());
            timestamp = timestamp.saturating_sub(MIN_UPLOAD_DELAY.mul_f64(log_uniform_factor));
        }
        (rng, author, timestamp)
    }

    fn get_author(&self, author_index: usize) -> &WorkloadAuthor {
        self.authors[author_index].get_or_init(|| {
            let mut rng = self.create_rng(Sequence::Author, author_index as u64);
            Box::new(WorkloadAuthor {
                key: SecretKey::from_bytes(rng.random()),
                clock_offset_us: rng.random_range(-MAX_CLOCK_OFFSET_US..=MAX_CLOCK_OFFSET_US),
                latitude: rng.random_range(-55.0..70.0),
                longitude: rng.random_range(-179.0..179.0),
            })
        })
    }

    fn generate_observation(
        &self,
        rng: &mut ChaCha8Rng,
        author: &WorkloadAuthor,
        timestamp: Timestamp,
    ) -> String {
        let taxon_index = draw_zipf_index(rng, TAXON_COUNT);
        let mut taxon_rng = self.create_rng(Sequence::Taxon, taxon_index as u64);
        let mut genus = generate_word(&mut taxon_rng);
        genus[..1].make_ascii_uppercase();
        let remarks: Vec<_> = (0..rng.random_range(0..5))
            .map(|_| generate_word(rng))
            .collect();
        format!(
            "{{\"occurrenceID\":\"{:032x}\",\"scientificName\":\"{genus} {}\",\"eventDate\":\"{}\",\
             \"decimalLatitude\":{:.6},\"decimalLongitude\":{:.6},\"coordinateUncertaintyInMeters\":{},\
             \"individualCount\":{},\"taxonID\":{},\"occurrenceRemarks\":\"{}\"}}",
            rng.random::<u128>(),
            generate_word(&mut taxon_rng),
            jiff::Timestamp::from_second(timestamp.0 / 1_000_000).unwrap_or_default(),
            author.latitude + rng.random_range(-0.5..0.5),
            author.longitude + rng.random_range(-0.5..0.5),
            rng.random_range(3..250),
            1 + draw_zipf_index(rng, 60),
            taxon_rng.random_range(1_000_000..9_999_999),
            remarks.join(" "),
        )
    }

    fn create_rng(&self, sequence: Sequence, index: u64) -> ChaCha8Rng {
        let words = [self.seed, sequence as u64, index, 0].map(u64::to_le_bytes);
        ChaCha8Rng::from_seed(std::array::from_fn(|byte_index| {
            words.as_flattened()[byte_index]
        }))
    }
}

/// Draws an index below `count`, with probability proportional to `1 / (index + 1)`.
pub fn draw_zipf_index(rng: &mut impl rand::Rng, count: usize) -> usize {
    rng.sample(Zipf::new(count as f64, 1.0).expect("count is positive")) as usize - 1
}

fn generate_word(rng: &mut ChaCha8Rng) -> String {
    let alphabets: [&[u8]; 2] = [b"bcdfglmnprstv", b"aeiou"];
    let length = rng.random_range(5..11);
    alphabets
        .iter()
        .cycle()
        .take(length)
        .map(|letters| char::from(letters[rng.random_range(0..letters.len())]))
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Timestamp = Timestamp(1_800_000_000_000_000);

    #[test]
    fn records_depend_only_on_the_seed_and_index() {
        let record = Workload::new(1).generate_record(5, NOW);
        assert_eq!(record, Workload::new(1).generate_records(0..6, NOW..NOW)[5]);
        assert_ne!(record, Workload::new(2).generate_record(5, NOW));
    }

    #[test]
    fn records_meet_the_reference_conditions() {
        let records = Workload::new(1).generate_records(0..2_500, NOW..NOW);
        let total_bytes: usize = records.iter().map(|record| record.bytes().len()).sum();
        assert!(
            (390..410).contains(&(total_bytes / records.len())),
            "total_bytes = {total_bytes}"
        );
        let late_limit = NOW.saturating_sub(MIN_UPLOAD_DELAY / 2);
        let late_count = records
            .iter()
            .filter(|record| record.timestamp() < late_limit)
            .count();
        assert!(
            late_count * 100 >= records.len() * 15,
            "late_count = {late_count}"
        );
        let batch = lumen_net::encode_batch(records.iter().map(|record| &**record));
        let compression_ratio = total_bytes as f64 / batch.len() as f64;
        assert!(
            (2.9..=3.3).contains(&compression_ratio),
            "compression_ratio = {compression_ratio}"
        );
    }
}
