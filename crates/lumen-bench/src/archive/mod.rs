//! The records that a test network holds before its load starts, and `lumen-bench archive`.
//!
//! Every machine generates the whole archive from the seed and keeps its own peers' part, so
//! machines copy nothing and each can check any disk.

mod read_only_directory;
mod signer;
pub mod stores;

use std::io::{BufWriter, Write};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use lumen::workload::{ARCHIVE_DURATION, Workload};
use lumen_core::{Address, AddressRange, IdPrefix, RING_LENGTH, Record, RecordId, Timestamp};
use rayon::prelude::*;

use self::signer::Signer;
use crate::plan::convert_unix_seconds;

/// The last arrival is this long before the load, so that no peer finds a timestamp in its future.
pub const MIN_RECORD_AGE: Duration = Duration::from_hours(1);
/// Keeps the archive's indexes in the workload apart from those of the load.
const FIRST_WORKLOAD_INDEX: u64 = 1 << 48;
const BATCH_RECORD_COUNT: u64 = 1 << 16;
const SEGMENT_COUNT: usize = 1 << u16::BITS;
const SEGMENT_LENGTH: u64 = RING_LENGTH / SEGMENT_COUNT as u64;

#[derive(clap::Args)]
pub struct GenerationArguments {
    /// The value of --archive-records of `machine`
    #[arg(long = "records")]
    pub record_count: u64,
    /// The value of --seed of `machine`
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// The value of --start-time of `machine`
    #[arg(long)]
    pub start_time: u32,
}

/// Prints the ID, author, timestamp in microseconds and payload of each record, separated by tabs.
pub fn run_command(arguments: GenerationArguments) -> anyhow::Result<()> {
    let load_start = convert_unix_seconds(arguments.start_time.into());
    let archive = Archive::new(arguments.record_count, arguments.seed, load_start);
    let mut output = BufWriter::new(std::io::stdout().lock());
    for indexes in archive.iter_batches() {
        let lines = indexes.into_par_iter().map(|record_index| {
            let record = Record::decode(archive.generate_record(record_index))?;
            let (id, author, timestamp) = (record.id(), record.author(), record.timestamp().0);
            let payload = str::from_utf8(record.payload())?;
            anyhow::Ok(format!("{id}\t{author}\t{timestamp}\t{payload}\n"))
        });
        output.write_all(lines.collect::<Result<String, _>>()?.as_bytes())?;
    }
    Ok(output.flush()?)
}

/// Generates the records of an archive, whose arrivals are spread over the whole history.
pub struct Archive {
    pub record_count: u64,
    workload: Workload,
    arrivals: Range<Timestamp>,
    signer: Signer,
}

impl Archive {
    pub fn new(record_count: u64, seed: u64, load_start: Timestamp) -> Self {
        Self {
            record_count,
            workload: Workload::new(seed),
            arrivals: load_start.saturating_sub(ARCHIVE_DURATION)
                ..load_start.saturating_sub(MIN_RECORD_AGE),
            signer: Signer::new(record_count),
        }
    }

    pub fn generate_record(&self, record_index: u64) -> Bytes {
        let workload_index = FIRST_WORKLOAD_INDEX + record_index;
        let arrival = self.workload.draw_arrival(workload_index, &self.arrivals);
        let (key, timestamp, payload) = self.workload.generate_content(workload_index, arrival);
        (self.signer).sign_record(record_index, key, timestamp, payload.as_bytes())
    }

    /// Generates every record once, on the threads of the current pool.
    pub fn build_catalog(&self) -> ArchiveCatalog {
        let mut catalog = ArchiveCatalog {
            segment_indexes: Vec::with_capacity(self.record_count as usize),
            digests: SegmentDigests::default(),
        };
        for indexes in self.iter_batches() {
            let generate_id = |index| RecordId::from_record_bytes(&self.generate_record(index));
            for id in indexes.into_par_iter().map(generate_id).collect::<Vec<_>>() {
                (catalog.segment_indexes).push(get_segment_index(id.address()));
                catalog.digests.add_id(id.prefix());
            }
        }
        catalog
    }

    pub fn iter_batches(&self) -> impl Iterator<Item = Range<u64>> {
        let starts = (0..self.record_count).step_by(BATCH_RECORD_COUNT as usize);
        starts.map(|start| start..self.record_count.min(start + BATCH_RECORD_COUNT))
    }
}

/// Where the records of an archive lie on the ring.
pub struct ArchiveCatalog {
    /// By record index.
    segment_indexes: Vec<u16>,
    digests: SegmentDigests,
}

impl ArchiveCatalog {
    /// The address segments in which `ids` are not exactly the archive's.
    pub fn iter_differing_segments(
        &self,
        ids: impl IntoIterator<Item = IdPrefix>,
    ) -> impl Iterator<Item = AddressRange> {
        let mut digests = SegmentDigests::default();
        ids.into_iter().for_each(|id| digests.add_id(id));
        self.compare_digests(digests)
    }

    fn compare_digests(&self, digests: SegmentDigests) -> impl Iterator<Item = AddressRange> {
        (0..SEGMENT_COUNT)
            .filter(move |index| digests.0[*index] != self.digests.0[*index])
            .map(get_segment)
    }
}

/// The sum of the IDs in each address segment.
struct SegmentDigests(Vec<u128>);

impl Default for SegmentDigests {
    fn default() -> Self {
        Self(vec![0; SEGMENT_COUNT])
    }
}

impl SegmentDigests {
    fn add_id(&mut self, id: IdPrefix) {
        let digest = &mut self.0[usize::from(get_segment_index(id.address()))];
        *digest = digest.wrapping_add(id.to_u128());
    }
}

fn get_segment_index(address: Address) -> u16 {
    (u64::from(address) / SEGMENT_LENGTH) as u16
}

fn get_segment(segment_index: usize) -> AddressRange {
    let start = segment_index as u64 * SEGMENT_LENGTH;
    AddressRange::new(start as Address, SEGMENT_LENGTH)
}
