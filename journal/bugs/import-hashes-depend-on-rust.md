# Stored hashes could change with the Rust release

**Found by** a model, by reading.

**Symptom.** None yet. A new toolchain could have made every withheld row unknown.

**Cause.** They came from `DefaultHasher` and `Hash`, which guarantee neither the algorithm nor the encoding.

**Fix.** `stable_hash.rs` fixes both: SipHash-1-3 with a zero key. Those are the stored values, which had to stay, because a withdrawn row cannot be hashed again. Only the paths in the import history keep the library's encoding, where a change causes a question.

**Tests.** `every_encoding_has_the_hash_of_release_0_3_0`, and `tests/migration.rs`, whose hashes that release computed.

**Cost.** None.
