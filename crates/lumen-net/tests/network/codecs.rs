use bytes::Bytes;
use lumen_core::{MAX_PAYLOAD_BYTES, MIN_RECORD_BYTES, PeerId, Record};
use lumen_net::{MAX_BATCH_BYTES, PeerAddress, Ticket, TicketError, decode_batch, encode_batch};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::RngSeed;

use crate::support::SECRET;

fn create_record(author_byte: u8, timestamp: i64, payload: &[u8]) -> Record {
    let signature = blake3::hash(payload).as_bytes().repeat(2);
    let bytes = [
        &[1][..],
        &[author_byte; 32],
        &timestamp.to_be_bytes(),
        payload,
        &signature,
    ]
    .concat();
    Record::decode(bytes.into()).unwrap()
}

fn generate_records() -> impl Strategy<Value = Vec<Record>> {
    let timestamp = prop_oneof![any::<i64>(), Just(i64::MIN), Just(i64::MAX), -2..2_i64];
    let payload = prop_oneof![vec(any::<u8>(), 0..300), vec(0..3_u8, 0..900)];
    let record = (0..6_u8, timestamp, payload)
        .prop_map(|(author, timestamp, payload)| create_record(author, timestamp, &payload));
    vec(record, 0..20)
}

fn assert_round_trip(records: &[Record]) {
    let expected: Vec<Bytes> = records
        .iter()
        .map(|record| record.bytes().clone())
        .collect();
    assert!(decode_batch(&encode_batch(records)).unwrap() == expected);
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default() })]

    #[test]
    fn batch_round_trips(records in generate_records()) {
        assert_round_trip(&records);
    }

    #[test]
    fn damaged_batch_is_refused_or_bounded(records in generate_records(), index: Index, byte: u8) {
        let mut batch = encode_batch(&records).to_vec();
        prop_assert!(decode_batch(&batch[..index.index(batch.len())]).is_err());
        let header_length = batch.len().min(64);
        batch[index.index(header_length)] = byte;
        let decoded = decode_batch(&batch).unwrap_or_default();
        prop_assert!(decoded.iter().map(Bytes::len).sum::<usize>() <= MAX_BATCH_BYTES);
    }
}

#[test]
fn batch_size_limit_is_exact() {
    for record_bytes in [MIN_RECORD_BYTES, 1024, MIN_RECORD_BYTES + MAX_PAYLOAD_BYTES] {
        let record = create_record(1, 0, &vec![0; record_bytes - MIN_RECORD_BYTES]);
        let records = vec![record; MAX_BATCH_BYTES / record_bytes + 1];
        assert_round_trip(&records[1..]);
        assert!(encode_batch(&records[1..]).len() < MAX_BATCH_BYTES * 2 / 3);
        assert!(decode_batch(&encode_batch(&records)).is_err());
    }
}

#[test]
fn batch_of_one_adds_at_most_five_bytes() {
    let record = create_record(1, 1_800_000_000_000_000, &[9; 300]);
    assert!(encode_batch([&record]).len() <= record.bytes().len() + 5);
}

#[test]
fn decompression_bomb_is_refused() {
    let payload = [0; 2000];
    let batch = encode_batch([&create_record(1, 0, &payload)]);
    let columns = batch
        .strip_suffix(&zstd::bulk::compress(&payload, 1).unwrap()[..])
        .unwrap();
    let expanded = vec![0; 64 << 20];
    let with_content_size = zstd::bulk::compress(&expanded, 1).unwrap();
    let without_content_size = zstd::encode_all(&expanded[..], 1).unwrap();
    for bomb in [with_content_size, without_content_size] {
        let error = decode_batch(&[columns, &bomb].concat()).unwrap_err();
        assert!(
            error.to_string().contains("invalid payload column"),
            "{error}"
        );
    }
}

#[test]
fn ticket_round_trips_and_detects_every_truncation_and_substitution() {
    let contact = PeerAddress::new(
        PeerId([1; 32]),
        vec!["127.0.0.1:1".parse().unwrap(), "[::1]:2".parse().unwrap()],
    );
    let ticket = Ticket {
        secret: SECRET,
        replication: 12,
        contacts: vec![contact],
        relay_urls: vec!["url".into()],
    };
    let text = ticket.to_string();
    assert_eq!(
        format!(" {}\r\n{}\n", &text[..72], &text[72..])
            .parse()
            .as_ref(),
        Ok(&ticket)
    );
    assert!(!format!("{ticket:?}").contains("7, 7"));
    for index in 0..text.len() {
        assert!(text[..index].parse::<Ticket>().is_err());
        for replacement in ["0", "v", "é"] {
            let damaged = [&text[..index], replacement, &text[index + 1..]].concat();
            assert_eq!(damaged.parse::<Ticket>().is_ok(), damaged == text);
        }
    }
    assert_eq!(
        "lumen2abc".parse::<Ticket>(),
        Err(TicketError::UnknownVersion('2'))
    );
    assert_eq!(
        text.repeat(1000).parse::<Ticket>(),
        Err(TicketError::Malformed)
    );
}
