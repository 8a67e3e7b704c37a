# A memory snapshot that was resumed twice repeated nonces (partly open)

**Found by** the reviewer of the router, a model, by reading.

**Symptom.** Both copies of the process sealed different packets with equal nonces under static keys.

**Cause.** Nonces came only from a stream that is seeded at the start.

**Fix.** A nonce is a keyed hash of those random bytes and the plaintext, so equal nonces mean equal packets. The wire format is unchanged.

**No fix.** A QUIC connection that is open in the snapshot numbers its packets from the same counter in both copies, as its specification requires. Each copy has the state of a single resumption. That exposes only the keys of that connection.

**Test.** `copies_of_one_process_seal_different_payloads_with_different_nonces`.

**Cost.** One BLAKE3 hash of at most 1.2 kB per sealed packet.
