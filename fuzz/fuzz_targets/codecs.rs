//! Records, record streams, batches, tickets and relay URLs. The first input byte selects the parser.
#![no_main]

use bytes::Bytes;
use data_encoding::BASE32_DNSSEC;
use lumen_core::{
    MAX_PAYLOAD_BYTES, PeerId, PublicKey, RECORD_VERSION, Record, VerifiedRecord,
    append_to_record_stream, split_record_stream, verify_batch,
};
use lumen_fuzz::{SEPARATOR, create_records, split_parts, write_seeds};
use lumen_net::{
    MAX_BATCH_BYTES, NetworkSecret, PeerAddress, RelayUrl, Ticket, TicketError, decode_batch,
    encode_batch,
};

const TICKET_PREFIX: &str = "lumen2";
const TICKET_CHECKSUM_BYTES: usize = 4;
/// Above the count from which the batch codec transposes a column.
const MIN_PAYLOAD_COUNT: usize = 70;
/// The tag of the batch codec's `Format::Columns`.
const COLUMNS_FORMAT: u8 = 1;
const AUTHOR: PublicKey = PublicKey([2; 32]);
const SIGNATURE: [u8; 64] = [3; 64];

libfuzzer_sys::fuzz_target!(init: write_seeds("codecs", create_seeds()), |input: &[u8]| {
    match input {
        [0, stream @ ..] => check_record_stream(stream),
        [1, batch @ ..] => check_batch(batch),
        [2, text @ ..] => check_ticket(&String::from_utf8_lossy(text)),
        [3, body @ ..] => check_ticket(&encode_ticket_body(body)),
        [4, body @ ..] => check_ticket(&format!("lumen1{}", BASE32_DNSSEC.encode(&append_checksum(body)))),
        [5, text @ ..] => check_relay_url(&String::from_utf8_lossy(text)),
        [6, record_count, sections @ ..] => check_batch(&encode_sections(*record_count, sections)),
        [7, payloads @ ..] => check_payloads(payloads),
        _ => {}
    }
});

fn check_record_stream(stream: &[u8]) {
    let Ok(records) = split_record_stream(Bytes::copy_from_slice(stream)) else {
        return;
    };
    let mut encoded = Vec::new();
    records
        .iter()
        .for_each(|record| append_to_record_stream(&mut encoded, record));
    assert_eq!(encoded, stream);
    let expected: Vec<_> = records
        .iter()
        .cloned()
        .map(VerifiedRecord::verify)
        .collect();
    assert_eq!(verify_batch(records), expected);
}

fn check_batch(batch: &[u8]) {
    let Ok(decoded) = decode_batch(batch) else {
        return;
    };
    assert!(decoded.iter().map(Bytes::len).sum::<usize>() <= MAX_BATCH_BYTES);
    let records: Result<Vec<_>, _> = decoded.iter().cloned().map(Record::decode).collect();
    assert_eq!(
        decode_batch(&encode_batch(&records.unwrap())).unwrap(),
        decoded
    );
}

/// The bytes that precede the sections in a first batch of `record_count` records of one author.
fn encode_batch_prefix(record_count: u8) -> Vec<u8> {
    let (record_count, key_count) = (usize::from(record_count), 1_usize);
    let header = postcard::to_vec(&(record_count << 1, key_count)).unwrap();
    // The last byte of each signature is in the sections.
    let signature_starts = SIGNATURE[..SIGNATURE.len() - 1].repeat(record_count);
    [&header[..], &AUTHOR.0, &[COLUMNS_FORMAT], &signature_starts].concat()
}

/// A batch with these uncompressed `sections`, so that mutations reach the column parser.
fn encode_sections(record_count: u8, sections: &[u8]) -> Vec<u8> {
    [
        encode_batch_prefix(record_count),
        postcard::to_vec(&sections.len()).unwrap(),
        zstd::bulk::compress(sections, 1).unwrap(),
    ]
    .concat()
}

/// The inverse of [`encode_sections`].
fn extract_sections(record_count: u8, batch: &[u8]) -> Vec<u8> {
    let contents = batch.strip_prefix(&encode_batch_prefix(record_count)[..]);
    let (byte_count, frame): (usize, _) = postcard::take_from_bytes(contents.unwrap()).unwrap();
    zstd::bulk::decompress(frame, byte_count).unwrap()
}

/// One record with an invalid signature per part of `input`. Parts repeat up to
/// [`MIN_PAYLOAD_COUNT`], as far as they fit in a batch.
fn split_records(input: &[u8]) -> Vec<Record> {
    let mut payloads = split_parts(input);
    payloads.retain(|payload| payload.len() <= MAX_PAYLOAD_BYTES);
    let mut byte_count = 0;
    (payloads.iter().cycle())
        .take(payloads.len().max(MIN_PAYLOAD_COUNT))
        .map(|payload| {
            let hash = blake3::hash(payload);
            let timestamp = &hash.as_bytes()[..size_of::<i64>()];
            [
                &[RECORD_VERSION][..],
                &AUTHOR.0,
                timestamp,
                payload,
                &SIGNATURE,
            ]
            .concat()
        })
        .take_while(|bytes| {
            byte_count += bytes.len();
            byte_count <= MAX_BATCH_BYTES
        })
        .map(|bytes| Record::decode(bytes.into()).unwrap())
        .collect()
}

fn check_payloads(input: &[u8]) {
    let records = split_records(input);
    let decoded = decode_batch(&encode_batch(&records)).unwrap();
    assert!(decoded.iter().eq(records.iter().map(Record::bytes)));
}

fn check_ticket(text: &str) {
    if let Ok(ticket) = text.parse::<Ticket>() {
        // A ticket of version 1 can exceed the length limit of version 2.
        match ticket.to_string().parse() {
            Err(TicketError::Malformed) => assert!(text.len() > 4000),
            result => assert_eq!(result, Ok(ticket)),
        }
    }
}

fn check_relay_url(text: &str) {
    if let Ok(url) = text.parse::<RelayUrl>() {
        assert!(url.to_string().parse() == Ok(url));
    }
}

fn append_checksum(body: &[u8]) -> Vec<u8> {
    let checksum = blake3::hash(body);
    [body, &checksum.as_bytes()[..TICKET_CHECKSUM_BYTES]].concat()
}

fn encode_ticket_body(body: &[u8]) -> String {
    let text = bs58::encode(append_checksum(body)).into_string();
    format!("{TICKET_PREFIX}{text}")
}

fn create_seeds() -> Vec<Vec<u8>> {
    let ticket = Ticket {
        secret: NetworkSecret([1; 32]),
        replication: 5,
        contacts: vec![PeerAddress {
            relay_urls: vec!["https://relay.invalid".into()],
            ..PeerAddress::new(
                PeerId([2; 32]),
                vec!["127.0.0.1:1".parse().unwrap(), "[::1]:2".parse().unwrap()],
            )
        }],
        relay_urls: Vec::new(),
    }
    .to_string()
    .into_bytes();
    let mut body = bs58::decode(&ticket[TICKET_PREFIX.len()..])
        .into_vec()
        .unwrap();
    body.truncate(body.len() - TICKET_CHECKSUM_BYTES);
    assert_eq!(encode_ticket_body(&body).as_bytes(), ticket);
    let mut seeds = vec![[vec![2], ticket].concat(), [vec![3], body].concat()];
    for authority in ["relay.invalid:443", "127.0.0.1:1", "[::1]:2"] {
        let url = RelayUrl::new(authority, PeerId([2; 32]), &[]).unwrap();
        seeds.push([&[5], url.to_string().as_bytes()].concat());
    }
    for records in [
        create_records(1, 0),
        create_records(3, 10),
        create_records(3, 500),
    ] {
        let mut stream = vec![0];
        records
            .iter()
            .for_each(|record| append_to_record_stream(&mut stream, record.bytes()));
        let batch = encode_batch(records.iter().map(|record| &**record));
        seeds.extend([stream, [&[1], &batch[..]].concat()]);
    }
    let payload_formats: [fn(usize) -> String; 3] = [
        |index| {
            format!(
                r#"{{"lat":"5{index},7","n":{},"species":"Pieris rapae"}}"#,
                index % 3
            )
        },
        |index| {
            format!(
                r#"{{"a": {{"b": [{index}, 2]}}, "k{}": "\"x\\", "c": null}}"#,
                index % 5
            )
        },
        |index| format!("{index} herons, not JSON"),
    ];
    for format_payload in payload_formats {
        let payloads =
            Vec::from_iter((0..MIN_PAYLOAD_COUNT).map(|it| format_payload(it).into_bytes()));
        let input = payloads.join(SEPARATOR);
        let record_count = MIN_PAYLOAD_COUNT as u8;
        let sections = extract_sections(record_count, &encode_batch(&split_records(&input)));
        let decoded = decode_batch(&encode_sections(record_count, &sections)).unwrap();
        assert_eq!(decoded.len(), MIN_PAYLOAD_COUNT);
        seeds.extend([
            [vec![6, record_count], sections].concat(),
            [vec![7], input].concat(),
        ]);
    }
    seeds
}
