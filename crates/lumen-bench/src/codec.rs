//! The size and the CPU time of the batch codec, on the records that one work unit of a catch-up sends.

use std::time::{Duration, Instant};

use anyhow::ensure;
use bytes::Bytes;
use lumen_core::Record;
use lumen_net::{BatchDecoder, BatchEncoder};

use crate::catch_up::corpus::{Corpus, CorpusArguments};

const REPETITION_COUNT: usize = 15;

#[derive(clap::Args)]
pub struct CodecArguments {
    #[command(flatten)]
    corpus: CorpusArguments,
    /// The records of the stream, which are the latest of the slice
    #[arg(long, default_value_t = 31_250)]
    stream_records: u64,
    /// The size of a batch before compression
    #[arg(long, default_value_t = 512 << 10)]
    batch_bytes: usize,
}

pub fn run_command(arguments: CodecArguments) -> anyhow::Result<()> {
    let end = arguments.corpus.record_count;
    let indexes = end.saturating_sub(arguments.stream_records)..end;
    let verified = Corpus::new(arguments.corpus)?.generate_records(indexes)?;
    let records = Vec::from_iter(verified.iter().map(|record| &**record));
    ensure!(!records.is_empty(), "the stream has no records");
    let raw_bytes: usize = records.iter().map(|record| record.bytes().len()).sum();
    let batch_length = (arguments.batch_bytes * records.len() / raw_bytes).max(1);
    let (mut encoding, mut decoding, mut encoded_bytes) = (Duration::MAX, Duration::MAX, 0);
    for _ in 0..REPETITION_COUNT {
        let started_at = Instant::now();
        let batches = encode_stream(&records, batch_length);
        encoding = encoding.min(started_at.elapsed());
        encoded_bytes = batches.iter().map(Bytes::len).sum();
        let (mut decoder, mut duration) = (BatchDecoder::default(), Duration::ZERO);
        for (batch, expected) in batches.iter().zip(records.chunks(batch_length)) {
            let started_at = Instant::now();
            let mut decoded = decoder.decode_batch(batch)?;
            duration += started_at.elapsed();
            let mut expected = Vec::from_iter(expected.iter().map(|it| it.bytes().clone()));
            decoded.sort_unstable();
            expected.sort_unstable();
            ensure!(
                decoded == expected,
                "a decoded batch differs from its records"
            );
        }
        decoding = decoding.min(duration);
    }
    let count = records.len() as f64;
    println!(
        "per record: {:.1} B raw, {:.1} B encoded, {:.2} us to encode, {:.2} us to decode",
        raw_bytes as f64 / count,
        encoded_bytes as f64 / count,
        encoding.as_secs_f64() * 1e6 / count,
        decoding.as_secs_f64() * 1e6 / count,
    );
    Ok(())
}

fn encode_stream(records: &[&Record], batch_length: usize) -> Vec<Bytes> {
    let mut encoder = BatchEncoder::default();
    let encode = |batch: &[&Record]| encoder.encode_batch(batch.iter().copied());
    records.chunks(batch_length).map(encode).collect()
}
