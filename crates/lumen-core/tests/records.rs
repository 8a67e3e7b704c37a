//! The record format against its test vectors, and agreement of batch and single verification.

use bytes::Bytes;
use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::edwards::CompressedEdwardsY;
use lumen_core::*;
use serde_json::Value;

fn load_vectors(group: &str) -> Vec<Value> {
    let vectors: Value = serde_json::from_str(include_str!("record_vectors.json")).unwrap();
    vectors[group].as_array().unwrap().clone()
}

fn decode_field(vector: &Value, field: &str) -> Bytes {
    hex::decode(vector[field].as_str().unwrap()).unwrap().into()
}

#[test]
fn valid_vectors_are_reproduced_and_verified() {
    for vector in load_vectors("valid") {
        let key =
            SecretKey::from_bytes(decode_field(&vector, "secret_key")[..].try_into().unwrap());
        let timestamp = Timestamp(vector["timestamp_us"].as_i64().unwrap());
        let payload = decode_field(&vector, "payload");
        let record = VerifiedRecord::verify(decode_field(&vector, "record")).unwrap();
        assert_eq!(
            record,
            VerifiedRecord::sign(&key, timestamp, &payload).unwrap()
        );
        assert_eq!(record.id().to_string(), vector["id"]);
        assert_eq!(record.address(), vector["address"]);
        assert_eq!(
            (record.timestamp(), record.payload()),
            (timestamp, &payload[..])
        );
    }
}

#[test]
fn invalid_vectors_get_their_error_code_alone_and_in_a_batch() {
    let valid = decode_field(&load_vectors("valid")[0], "record");
    for vector in load_vectors("invalid") {
        let invalid = decode_field(&vector, "record");
        assert_eq!(
            VerifiedRecord::verify(invalid.clone()).unwrap_err().code(),
            vector["error"]
        );
        let batch = [valid.clone(), invalid, valid.clone()];
        assert_eq!(
            verify_batch(batch.clone()),
            batch.map(VerifiedRecord::verify)
        );
    }
}

#[test]
fn every_flipped_bit_is_refused_in_a_batch() {
    let valid = decode_field(&load_vectors("valid")[2], "record");
    for bit_index in 0..valid.len() * 8 {
        let mut altered = valid.to_vec();
        altered[bit_index / 8] ^= 1 << (bit_index % 8);
        let results = verify_batch([valid.clone(), altered.into()]);
        assert!(
            results[0].is_ok() && results[1].is_err(),
            "bit_index = {bit_index}"
        );
    }
}

#[test]
fn one_forged_signature_is_refused_at_each_index_of_a_large_batch() {
    let sign = |index: u8| {
        VerifiedRecord::sign(
            &SecretKey::from_bytes([index / 2; 32]),
            Timestamp(0),
            &[index],
        )
    };
    let valid: Vec<Bytes> = (0..115)
        .map(|index| sign(index).unwrap().bytes().clone())
        .collect();
    for forged_index in 0..valid.len() {
        // The author, the payload, `R` and `s`.
        for byte_offset in [1, 41, 42, 74] {
            let (mut batch, mut forged) = (valid.clone(), valid[forged_index].to_vec());
            forged[byte_offset] ^= 1;
            batch[forged_index] = forged.into();
            for (index, result) in verify_batch(batch).iter().enumerate() {
                assert_eq!(result.is_err(), index == forged_index);
            }
        }
    }
}

#[test]
fn small_order_check_matches_point_decompression() {
    let near_modulus = (0..=255)
        .map(|low_byte| std::array::from_fn(|index| if index == 0 { low_byte } else { 0xff }));
    for mut encoding in EIGHT_TORSION
        .iter()
        .map(|point| point.compress().0)
        .chain(near_modulus)
    {
        for _ in 0..2 {
            encoding[31] ^= 0x80;
            let expected = CompressedEdwardsY(encoding)
                .decompress()
                .is_some_and(|point| point.is_small_order());
            assert_eq!(PublicKey(encoding).has_small_order(), expected);
        }
    }
}

#[test]
fn payload_and_timestamp_limits_are_exact() {
    let key = SecretKey::from_bytes([7; 32]);
    let record = VerifiedRecord::sign(&key, Timestamp(10), &[0; MAX_PAYLOAD_BYTES]).unwrap();
    assert_eq!(record.check_timestamp(Timestamp(10)), Ok(()));
    assert_eq!(
        record.check_timestamp(Timestamp(9)).unwrap_err().code(),
        "future_timestamp"
    );
    let error = VerifiedRecord::sign(&key, Timestamp(10), &[0; MAX_PAYLOAD_BYTES + 1]).unwrap_err();
    assert_eq!(error.code(), "record_too_large");
}

#[test]
fn truncated_record_stream_names_the_record_index() {
    let mut stream = Vec::new();
    append_to_record_stream(&mut stream, b"first");
    append_to_record_stream(&mut stream, b"second");
    assert_eq!(
        split_record_stream(stream.clone().into()).unwrap(),
        ["first", "second"]
    );
    for length in 10..stream.len() {
        let result = split_record_stream(stream[..length].to_vec().into());
        assert_eq!(result, Err(RecordStreamError { record_index: 1 }));
    }
}

#[test]
fn retraction_lies_at_its_target_and_withdraws_only_with_its_key_and_timestamp() {
    let [key, other_key] = [1, 2].map(|seed| SecretKey::from_bytes([seed; 32]));
    let target = VerifiedRecord::sign(&key, Timestamp(7), b"orchid").unwrap();
    let sign = |key, timestamp_us, target: &Record, successor| {
        let target = target.id();
        VerifiedRecord::sign_retraction(
            key,
            Timestamp(timestamp_us),
            Retraction { target, successor },
        )
    };
    let retractions = [
        sign(&key, 7, &target, None),
        sign(&key, 7, &target, Some(RecordId([3; 32]))),
        sign(&other_key, 7, &target, None),
        sign(&key, 8, &target, None),
    ];
    let effects = retractions.each_ref().map(|it| it.withdraws(&target));
    assert_eq!(effects, [true, true, false, false]);
    assert!(!sign(&key, 7, &retractions[0], None).withdraws(&retractions[0]));
    assert_eq!(
        retractions[1].retraction().unwrap().successor,
        Some(RecordId([3; 32]))
    );
    let mut ids = std::collections::BTreeSet::from([target.id().prefix()]);
    for retraction in &retractions {
        assert_eq!(retraction.address(), target.address());
        assert_eq!(
            retraction.id(),
            RecordId::from_record_bytes(retraction.bytes())
        );
        assert!(ids.insert(retraction.id().prefix()));
    }
    let records = Vec::from_iter(
        retractions
            .iter()
            .chain([&target])
            .cycle()
            .take(40)
            .cloned(),
    );
    let verified = verify_batch(records.iter().map(|it| it.bytes().clone()));
    assert!(verified.into_iter().map(Result::unwrap).eq(records));
}

#[test]
fn changing_the_version_turns_no_record_into_a_retraction_or_back() {
    let key = SecretKey::from_bytes([1; 32]);
    let verify_as = |version, record: VerifiedRecord| {
        VerifiedRecord::verify([&[version], &record.bytes()[1..]].concat().into()).unwrap_err()
    };
    let sign = |payload: &[u8]| VerifiedRecord::sign(&key, Timestamp(0), payload).unwrap();
    assert_eq!(sign(&[0; 32]).retraction(), None);
    assert_eq!(
        verify_as(RETRACTION_VERSION, sign(&[0; 32])),
        RecordError::InvalidSignature
    );
    assert_eq!(
        verify_as(RETRACTION_VERSION, sign(&[0; 33])).code(),
        "malformed_record"
    );
    let retraction = Retraction {
        target: RecordId([0; 32]),
        successor: None,
    };
    let retraction = VerifiedRecord::sign_retraction(&key, Timestamp(0), retraction);
    assert_eq!(
        verify_as(RECORD_VERSION, retraction),
        RecordError::InvalidSignature
    );
}

/// The vectors are from libsodium and the Python package `blake3`. They withdraw the first valid record.
#[test]
fn retraction_vectors_are_reproduced_and_verified() {
    let valid = &load_vectors("valid")[0];
    let key = SecretKey::from_bytes(decode_field(valid, "secret_key")[..].try_into().unwrap());
    let target = VerifiedRecord::verify(decode_field(valid, "record")).unwrap();
    for vector in load_vectors("retractions") {
        let retraction = Retraction {
            target: target.id(),
            successor: vector["successor"].as_str().map(|id| id.parse().unwrap()),
        };
        let record = VerifiedRecord::verify(decode_field(&vector, "record")).unwrap();
        assert_eq!(
            record,
            VerifiedRecord::sign_retraction(&key, target.timestamp(), retraction)
        );
        assert_eq!(record.id().to_string(), vector["id"]);
        assert!(record.withdraws(&target));
        let unmatched = record.to_unmatched_form();
        assert_eq!(unmatched.id().to_string(), vector["unmatched_id"]);
        assert_eq!(
            unmatched.id().prefix(),
            record.id().prefix().to_other_form()
        );
        assert_eq!(unmatched.to_matched_form(), *record);
        assert!(unmatched.withdraws(&target));
        for count in [1, 40] {
            let results = verify_batch(vec![unmatched.bytes().clone(); count]);
            assert_eq!(results, vec![Ok(unmatched.clone()); count]);
        }
    }
}
