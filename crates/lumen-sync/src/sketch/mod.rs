//! A prefix of a rateless IBLT over 32-bit tags. A cell is a tag sum and a 16-bit checksum, and two
//! cells take three words.

/// The largest number of tags for which a sketch is sized.
pub(crate) const MAX_CAPACITY: usize = 64;

/// The words of a sketch with 1.5 cells per tag.
pub(crate) fn to_word_count(capacity: usize) -> usize {
    if capacity == 1 {
        1
    } else {
        3 * (capacity * 3 / 4 + 2)
    }
}

fn mix_bits(value: u64) -> u64 {
    let value = (value ^ value >> 31).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (value ^ value >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9)
}

fn compute_checksum(tag: u32) -> u32 {
    (mix_bits(!u64::from(tag)) >> 48) as u32
}

/// Adds each of `tags` to the sketch, or removes it if present.
pub(crate) fn toggle_tags(words: &mut [u32], tags: &[u32]) {
    for &tag in tags {
        if let [sum] = words {
            *sum ^= tag;
        }
        let (mut cell, mut state) = (0, u64::from(tag));
        while cell < words.len() / 3 * 2 {
            words[cell / 2 * 3 + cell % 2] ^= tag;
            words[cell / 2 * 3 + 2] ^= compute_checksum(tag) << (cell % 2 * 16);
            state = mix_bits(state);
            let uniform = (state as f64 + 1.0) / u64::MAX as f64;
            cell += (((cell as f64 + 1.5) * (uniform.sqrt().recip() - 1.0)) as usize) + 1;
        }
    }
}

/// Replaces `words` by the sketch of its symmetric difference with `other`.
pub(crate) fn merge_sketch(words: &mut [u32], other: &[u32]) {
    words
        .iter_mut()
        .zip(other)
        .for_each(|(word, other)| *word ^= other);
}

/// Removes the tag of one pure cell after another, and returns the tags if nothing remains.
pub(crate) fn decode_sketch(words: &[u32]) -> Option<Vec<u32>> {
    let (mut words, mut tags) = (words.to_vec(), Vec::new());
    while words.iter().any(|word| *word != 0) {
        let tag = (0..words.len() / 3 * 2).find_map(|cell| {
            let tag = words[cell / 2 * 3 + cell % 2];
            let checksum = words[cell / 2 * 3 + 2] >> (cell % 2 * 16) & 0xffff;
            (checksum == compute_checksum(tag) && tags.len() < words.len()).then_some(tag)
        })?;
        toggle_tags(&mut words, &[tag]);
        tags.push(tag);
    }
    Some(tags)
}
