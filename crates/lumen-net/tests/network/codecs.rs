use bytes::Bytes;
use lumen_core::{MAX_PAYLOAD_BYTES, MIN_RECORD_BYTES, PeerId, Record};
use lumen_net::{
    BatchDecoder, BatchEncoder, Introducer, MAX_BATCH_BYTES, PeerAddress, Ticket, TicketError,
    decode_batch, encode_batch,
};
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
    let field = r#""[ab]": ?(-?[0-9]{1,4}|"[a-c\\"]{0,3}"|\[1,2\]|\{"c":[0-9]\}),"#;
    let payload = prop_oneof![
        1 => vec(any::<u8>(), 0..300),
        1 => vec(0..3_u8, 0..900),
        1 => r#"[":,{}\[\] \\a1]{0,60}"#.prop_map(String::into_bytes),
        9 => proptest::string::bytes_regex(&format!(r"\{{({field}){{0,9}}\}}")).unwrap(),
    ];
    let record = (0..6_u8, timestamp, payload)
        .prop_map(|(author, timestamp, payload)| create_record(author, timestamp, &payload))
        .boxed();
    prop_oneof![vec(record.clone(), 0..20), vec(record, 60..90)]
}

fn assert_round_trip(records: &[Record]) {
    let expected: Vec<Bytes> = records
        .iter()
        .map(|record| record.bytes().clone())
        .collect();
    assert!(decode_batch(&encode_batch(records)).unwrap() == expected);
}

/// Checks that `records` arrive in any order, and returns the size of their batch.
fn transfer_batch(
    encoder: &mut BatchEncoder,
    decoder: &mut BatchDecoder,
    records: &[Record],
) -> usize {
    let batch = encoder.encode_batch(records);
    let mut decoded = decoder.decode_batch(&batch).unwrap();
    let mut expected = Vec::from_iter(records.iter().map(|record| record.bytes().clone()));
    decoded.sort_unstable();
    expected.sort_unstable();
    assert!(decoded == expected);
    batch.len()
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default() })]

    #[test]
    fn batch_round_trips(records in generate_records()) {
        assert_round_trip(&records);
    }

    #[test]
    fn stream_round_trips(batches in vec(generate_records(), 1..4)) {
        let (mut encoder, mut decoder) = Default::default();
        for records in batches {
            transfer_batch(&mut encoder, &mut decoder, &records);
        }
    }

    #[test]
    fn damaged_batch_is_refused_or_bounded(records in generate_records(), index: Index, byte: u8) {
        let mut batch = encode_batch(&records).to_vec();
        prop_assert!(decode_batch(&batch[..index.index(batch.len())]).is_err());
        let position = index.index(batch.len());
        batch[position] = byte;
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

/// Splits before the magic number of zstd.
fn split_at_frame(batch: &[u8]) -> (&[u8], &[u8]) {
    let is_magic = |bytes: &[u8]| bytes == [0x28, 0xb5, 0x2f, 0xfd];
    batch.split_at(batch.windows(4).position(is_magic).unwrap())
}

#[test]
fn damaged_columns_are_refused_or_bounded() {
    let create_row = |index: i64| {
        let payload = format!(r#"{{"id":{},"kind":"{}"}}"#, index * 37, index % 3);
        create_record(1, index, payload.as_bytes())
    };
    let batch = encode_batch(&Vec::from_iter((0..70).map(create_row)));
    let (prefix, frame) = split_at_frame(&batch);
    let sections = zstd::decode_all(frame).unwrap();
    for index in 0..sections.len() {
        for byte in [0, 1, 2, 0x7f, 0xff] {
            let mut damaged = sections.clone();
            damaged[index] = byte;
            let batch = [prefix, &zstd::bulk::compress(&damaged, 1).unwrap()].concat();
            let decoded = decode_batch(&batch).unwrap_or_default();
            assert!(decoded.iter().map(Bytes::len).sum::<usize>() <= MAX_BATCH_BYTES);
        }
    }
}

#[test]
fn payloads_with_the_most_fields_or_keys_round_trip() {
    let dense = format!("{{{}", r#""":,"#.repeat(200));
    let record = create_record(1, 0, dense.as_bytes());
    assert_round_trip(&vec![
        record.clone();
        MAX_BATCH_BYTES / record.bytes().len()
    ]);
    let create_row = |index| create_record(1, 0, format!(r#"{{"{index}":1,"a":[]}}"#).as_bytes());
    assert_round_trip(&Vec::from_iter((0..1000).map(create_row)));
}

#[test]
fn later_batches_refer_to_earlier_authors_and_values_up_to_a_memory_limit() {
    let (mut encoder, mut decoder) = Default::default();
    // Returns the bytes of each distinct author and value, besides the 2 signatures with them.
    let mut measure_batch = |indexes: std::ops::Range<u32>| {
        let create_row = |index: u32| {
            let hash = blake3::hash(&index.to_le_bytes());
            let payload = format!(r#"{{"name":"{hash}"}}"#);
            let mut bytes = create_record(0, 0, payload.as_bytes()).bytes().to_vec();
            bytes[1..33].copy_from_slice(blake3::hash(hash.as_bytes()).as_bytes());
            vec![Record::decode(bytes.into()).unwrap(); 2]
        };
        let records = Vec::from_iter(indexes.clone().flat_map(create_row));
        transfer_batch(&mut encoder, &mut decoder, &records) / indexes.len() - 2 * 63
    };
    assert!(measure_batch(0..2000) >= 64);
    assert!(measure_batch(0..2000) < 10);
    for start in (2000..30_000).step_by(2000) {
        measure_batch(start..start + 2000);
    }
    assert!(measure_batch(0..2000) >= 64);
}

#[test]
fn date_of_the_timestamp_takes_under_one_byte() {
    let measure_batch = |has_date: bool| {
        let create_row = |index: i64| {
            let time = jiff::Timestamp::from_second((index - 300) * 12_345_678).unwrap();
            let date = match (has_date, index % 50) {
                (false, _) => String::new(),
                (true, 49) => "?".into(),
                (true, _) => time.to_string(),
            };
            let payload = format!(r#"{{"id":{index},"date":"{date}"}}"#);
            create_record(1, time.as_microsecond(), payload.as_bytes())
        };
        let extremes =
            [i64::MIN, i64::MAX].map(|time| create_record(1, time, br#"{"id":0,"date":"1"}"#));
        let records = Vec::from_iter((0..2000).map(create_row).chain(extremes));
        assert_round_trip(&records);
        encode_batch(&records).len()
    };
    assert!(measure_batch(true) < measure_batch(false) + 2000);
}

#[test]
fn decompression_bomb_is_refused() {
    let payload = [0; 2000];
    let batch = encode_batch([&create_record(1, 0, &payload)]);
    let (columns, _) = split_at_frame(&batch);
    let expanded = vec![0; 64 << 20];
    let with_content_size = zstd::bulk::compress(&expanded, 1).unwrap();
    let without_content_size = zstd::encode_all(&expanded[..], 1).unwrap();
    for bomb in [with_content_size, without_content_size] {
        let error = decode_batch(&[columns, &bomb].concat()).unwrap_err();
        assert!(
            error.to_string().contains("do not expand to the declared"),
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
        "lumen3abc".parse::<Ticket>(),
        Err(TicketError::UnknownVersion('3'))
    );
    assert_eq!(
        text.repeat(1000).parse::<Ticket>(),
        Err(TicketError::Malformed)
    );
}

#[test]
fn ticket_of_version_1_is_read() {
    let text =
        "lumen1kqj42qlp4eeh2kvvk5rlqs4k871q8lakomr2t64fn56udp6mun10o0a6qlrnd6kf699n3t6gp53a707a1r
        7s7m0cu5rj62ca397mkrodcc0g0vo0000r5lo20576gt3ke1pjkbpf64p3ebhg5oo2sc9q6go38d1h5shj2q39ct
        on0d39e8qm2q3c65q7asrce5l3ctbbdlnm6rhgc5lj0qjid5nn0qppcdpmgeb8e5m6eqj1d5n68ob70576gt3ke1
        pjkbpf64p3ebhg5oo2sc9q6go38d1h5shj2q39cton0d39e8qm2q3c65q7asrce5l3ctbbdlnm6rhgc5lj0qjid5
        nn0qppcdpmgeb8e5m6eqj1d5n68ob74q5bjkg";
    let ticket: Ticket = text.parse().unwrap();
    let url = "https://127.0.0.1:40441/#1higqp4ir5ahl1tuslqj6ukmocn0ak0jriopk9csh9hqlgjaindag";
    let peer_id = "46d577769a8f325371f4d0c946a380ea0ecfc3d80cf17733098a1a4f6a6f0d63";
    let expected_contact = PeerAddress {
        relay_urls: vec![url.into()],
        ..PeerAddress::new(
            peer_id.parse().unwrap(),
            vec![([127, 0, 0, 1], 43954).into()],
        )
    };
    assert_eq!(ticket.contacts, [expected_contact]);
    assert_eq!(
        (ticket.replication, &ticket.relay_urls[..]),
        (12, &[url.to_owned()][..])
    );
    assert_eq!(ticket.to_string().parse(), Ok(ticket));
}

#[test]
fn new_ticket_has_under_300_characters_with_every_kind_of_contact() {
    let url = format!("https://relay.example.org:7843/#1{}", "k".repeat(52));
    let socket_address = "203.0.113.200:65000".parse().unwrap();
    let introducer = Introducer {
        peer_id: PeerId([0xfe; 32]),
        socket_address,
    };
    let unmeasured = PeerAddress::new(PeerId([0; 32]), vec![socket_address]);
    let public = PeerAddress {
        is_public: true,
        ..unmeasured.clone()
    };
    let behind_nat = PeerAddress {
        introducers: vec![introducer; 2],
        ..unmeasured.clone()
    };
    let relayed = PeerAddress {
        relay_urls: vec![url.clone()],
        ..behind_nat.clone()
    };
    let multihomed = PeerAddress::new(
        public.peer_id,
        vec!["[2001:db8::1]:65000".parse().unwrap(); 16],
    );
    for (address, relay_url, expected_count) in [
        (&public, None, 4),
        (&public, Some(&url), 2),
        (&behind_nat, None, 2),
        (&relayed, Some(&url), 1),
        (&multihomed, None, 1),
    ] {
        let candidates = (0xf0..=0xff).map(|byte| PeerAddress {
            peer_id: PeerId([byte; 32]),
            ..address.clone()
        });
        let ticket = Ticket::from_candidates(SECRET, 12, candidates, relay_url.cloned());
        let text = ticket.to_string();
        assert!(text.len() < 300, "the length is {}", text.len());
        assert_eq!(ticket.contacts.len(), expected_count, "{address:?}");
        assert_eq!(text.parse(), Ok(ticket));
    }
}
