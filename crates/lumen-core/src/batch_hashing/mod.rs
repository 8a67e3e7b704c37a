//! Hashes many short messages at once, with one message per SIMD lane.
//!
//! The `sha2` and `blake3` crates vectorize only within a message, which gains little for a record.
//! They hash whatever the lanes do not take. `journal/batch-hashing.md` has the measurements.

mod blake3_lanes;
#[cfg(target_arch = "x86_64")]
mod sha512_lanes;

use sha2::{Digest, Sha512};

pub(crate) use self::blake3_lanes::compute_blake3_hashes;

/// Gives the SHA-512 hash of each of `messages`.
pub(crate) fn compute_sha512_hashes(messages: &[&[u8]]) -> Vec<[u8; 64]> {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx512vl") {
        // SAFETY: the CPU has the feature that the function enables.
        return unsafe { sha512_lanes::hash_with_avx512(messages) };
    } else if is_x86_feature_detected!("avx2") {
        // SAFETY: as above.
        return unsafe { sha512_lanes::hash_with_avx2(messages) };
    }
    Vec::from_iter(messages.iter().map(|it| Sha512::digest(it).into()))
}

#[test]
fn batches_match_the_libraries_at_every_length() {
    let mut bytes = [0; 1400];
    blake3::Hasher::new().finalize_xof().fill(&mut bytes);
    // A group then has similar or very different lengths, and each length is in several lanes.
    for (start, step) in (0..16).flat_map(|start| [(start, 1), (start, 7), (start, 61)]) {
        let lengths = (start..1300).step_by(step).rev().chain([400; 20]);
        let get_message = |(index, length)| &bytes[index % 100..][..length];
        let messages = Vec::from_iter(lengths.enumerate().map(get_message));
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx2") {
            // SAFETY: the CPU has the feature that the function enables.
            let hashes = unsafe { sha512_lanes::hash_with_avx2(&messages) };
            assert_eq!(hashes, compute_sha512_hashes(&messages));
        }
        let hashes = compute_blake3_hashes(&messages).into_iter();
        for ((first, second), message) in hashes.zip(compute_sha512_hashes(&messages)).zip(messages)
        {
            assert_eq!(blake3::hash(message), first, "length = {}", message.len());
            assert_eq!(
                Sha512::digest(message)[..],
                second,
                "length = {}",
                message.len()
            );
        }
    }
}
