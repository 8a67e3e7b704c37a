//! The parameters that all machines of a run share, and the records and clocks that they determine.
//!
//! Every machine can generate what any other one writes, so machines exchange nothing, and a history
//! names a record by its index.

use std::str::FromStr;
use std::time::Duration;

use anyhow::Context;
use bytes::Bytes;
use lumen::runtime::SystemClock;
use lumen::workload::Workload;
use lumen_core::{MAX_FUTURE_OFFSET, RecordId, Timestamp, VerifiedRecord};
use lumen_peer::Clock;
use lumen_sim::checker::RECOVERY_DEADLINE;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

/// Each kind of probe replaces one record in this many. It is prime, so every machine sends probes.
const PROBE_PERIOD: u64 = 499;

#[derive(Clone, Debug, PartialEq, clap::Args, Serialize, Deserialize)]
pub struct Plan {
    /// The seed of the records, clock offsets and faults
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// The number of machines in the run
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    pub machine_count: u32,
    /// The start of the load, in seconds since the Unix epoch
    #[arg(long)]
    pub start_time: u32,
    /// The steps of the write load of the whole network, as SECONDS@WRITES_PER_SECOND,...
    #[arg(long, required = true, value_delimiter = ',')]
    pub load: Vec<LoadStep>,
    /// The time from the end of the load to the final disk inspection
    #[arg(long, default_value_t = 240)]
    pub convergence_seconds: u64,
    /// Each machine's clock is off by up to this much
    #[arg(long, default_value_t = 240)]
    pub max_clock_offset_seconds: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LoadStep {
    seconds: u64,
    writes_per_second: u64,
}

impl FromStr for LoadStep {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let (seconds, rate) = text
            .split_once('@')
            .context("expected SECONDS@WRITES_PER_SECOND")?;
        Ok(Self {
            seconds: seconds.parse()?,
            writes_per_second: rate.parse()?,
        })
    }
}

impl Plan {
    pub fn get_load_start(&self) -> Timestamp {
        convert_unix_seconds(self.start_time.into())
    }

    pub fn get_load_end(&self) -> Timestamp {
        let seconds = self.load.iter().map(|step| step.seconds).sum();
        self.get_load_start()
            .saturating_add(Duration::from_secs(seconds))
    }

    /// The time at which `fraction` of the convergence phase has passed.
    pub fn get_convergence_time(&self, fraction: f64) -> Timestamp {
        let duration = Duration::from_secs(self.convergence_seconds);
        self.get_load_end()
            .saturating_add(duration.mul_f64(fraction))
    }

    /// The time of `lumen recover`. Quorums get up to `RECOVERY_DEADLINE` after the load to return
    /// without it, provided that as much time remains afterward to save the pending writes.
    pub fn get_recovery_time(&self) -> Timestamp {
        let max_delay =
            Duration::from_secs(self.convergence_seconds).saturating_sub(RECOVERY_DEADLINE);
        self.get_load_end()
            .saturating_add(RECOVERY_DEADLINE.min(max_delay))
    }

    /// The time at which reads and churn end.
    pub fn get_idle_start(&self) -> Timestamp {
        self.get_convergence_time(0.75)
    }

    pub fn get_end(&self) -> Timestamp {
        self.get_convergence_time(1.0)
    }

    /// Exports select the timestamps from this one on: most of the load, and none of the archive.
    pub fn get_min_export_timestamp(&self) -> Timestamp {
        (self.get_load_start()).saturating_sub(crate::archive::MIN_RECORD_AGE / 2)
    }

    pub fn count_records(&self) -> u64 {
        self.load
            .iter()
            .map(|step| step.seconds * step.writes_per_second)
            .sum()
    }

    /// The time at which machine `record_index % machine_count` submits the record.
    pub fn get_submission_time(&self, record_index: u64) -> Timestamp {
        let (mut time, mut remaining_count) = (self.get_load_start(), record_index);
        for step in &self.load {
            let step_record_count = step.seconds * step.writes_per_second;
            if remaining_count < step_record_count {
                let offset_us = remaining_count * 1_000_000 / step.writes_per_second;
                return time.saturating_add(Duration::from_micros(offset_us));
            }
            remaining_count -= step_record_count;
            time = time.saturating_add(Duration::from_secs(step.seconds));
        }
        time
    }

    /// The number of records whose submission time is before `time`, rounded down.
    pub fn count_records_before(&self, time: Timestamp) -> u64 {
        let mut remaining = time.saturating_duration_since(self.get_load_start());
        let count_step = |step: &LoadStep| {
            let elapsed = remaining.min(Duration::from_secs(step.seconds));
            remaining -= elapsed;
            elapsed.as_micros() as u64 * step.writes_per_second / 1_000_000
        };
        self.load.iter().map(count_step).sum()
    }

    pub fn draw_clock_offset_ms(&self, machine_index: u32) -> i64 {
        let limit_ms = i64::from(self.max_clock_offset_seconds) * 1000;
        self.create_rng(&format!("clock {machine_index}"))
            .random_range(-limit_ms..=limit_ms)
    }

    /// Creates the random sequence that the seed determines for `purpose`.
    pub fn create_rng(&self, purpose: &str) -> ChaCha8Rng {
        ChaCha8Rng::from_seed(blake3::derive_key(purpose, &self.seed.to_le_bytes()))
    }
}

/// Generates the records of a plan.
pub struct RecordGenerator {
    plan: Plan,
    workload: Workload,
}

impl RecordGenerator {
    pub fn new(plan: &Plan) -> Self {
        Self {
            plan: plan.clone(),
            workload: Workload::new(plan.seed),
        }
    }

    /// Generates an observation or a probe: 4:59 ahead of the slowest possible clock, 5:01 ahead of
    /// the fastest one, or with an invalid signature.
    pub fn generate_record(&self, record_index: u64) -> Bytes {
        let time = self.plan.get_submission_time(record_index);
        let sign_probe = |timestamp| {
            let (key, _) = self.workload.draw_author_and_timestamp(record_index, time);
            let record = VerifiedRecord::sign(key, timestamp, &record_index.to_be_bytes());
            record
                .expect("8 bytes are within the payload limit")
                .bytes()
                .clone()
        };
        let limit = time.saturating_add(MAX_FUTURE_OFFSET);
        let margin = Duration::from_secs(u64::from(self.plan.max_clock_offset_seconds) + 1);
        match record_index % PROBE_PERIOD {
            1 => sign_probe(limit.saturating_sub(margin)),
            2 => sign_probe(limit.saturating_add(margin)),
            3 => {
                let mut bytes = sign_probe(time).to_vec();
                let last_payload_offset = bytes.len() - 65;
                bytes[last_payload_offset] ^= 1;
                bytes.into()
            }
            _ => self
                .workload
                .generate_record(record_index, time)
                .bytes()
                .clone(),
        }
    }

    pub fn generate_id(&self, record_index: u64) -> RecordId {
        RecordId::from_record_bytes(&self.generate_record(record_index))
    }
}

pub fn format_machine_name(machine_index: u32) -> String {
    format!("machine-{machine_index}")
}

pub fn convert_unix_seconds(seconds: f64) -> Timestamp {
    Timestamp((seconds * 1e6) as i64)
}

/// The system clock, which the machines of a run must keep synchronized. Offsets apply to peers only.
pub fn get_true_time() -> Timestamp {
    SystemClock { offset_us: 0 }.get_time()
}

pub async fn sleep_until(time: Timestamp) {
    tokio::time::sleep(time.saturating_duration_since(get_true_time())).await;
}
