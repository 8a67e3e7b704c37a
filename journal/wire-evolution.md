# A wire format that later releases can extend

Postcard has no field counts, so each added field or message needed a new wire version, and there had been four. With 4 real peers on
each of two versions, both sides saved writes, an export omitted records and exited with 0, and the status blamed the connection.

## Options

Encoded bytes of copies of three message types, from a throwaway program:

| Format | Membership entry | Heartbeat | Offer of 128 IDs | Skips unknown fields |
|---|---|---|---|---|
| Postcard | 154 | 10 | 2,050 | No |
| **Postbag slim** | 168 | 14 | 2,050 | At the end of a struct |
| Postbag full, with names | 369 | 48 | 2,050 | Anywhere |
| MessagePack, structs as arrays | 236 | 23 | 3,331 | Not tested |
| CBOR | 454 | 48 | 3,842 | Anywhere |

Protocol Buffers, or numbered fields in Postbag's full format, were not built: each needs an attribute on every field of every message,
and the gain is only that a field can be removed. MessagePack and CBOR spend 2 bytes on most bytes of a serde array, and every ID is one.

The price of Postbag is CPU time. In the same program, on a loaded machine (best of 200), an entry decodes in 3.6 µs instead of 0.19,
and the offer in 12 µs instead of 1.2. A new entry also needs a signature check, and record batches are opaque bytes, so it stays.

## Decisions

- **A refusal is an empty frame.** A result envelope would add a byte to every message. No message is empty.
- **Unknown or malformed?** Postbag reports both as text. Instead of matching that, a deserializer without input asks the type for its
  number of variants. Within a stream only an unknown top-level variant is skipped, and 16 in a row at most, so garbage still fails quickly.
- **Signed peer records travel as the signed bytes.** Encoding the decoded value again would drop an unknown field and break the signature.
- **One revision number, not a set of features.** Additions are appended, so they are totally ordered.
- The sync request's own version byte became redundant and is gone.

## What went wrong, and what remains

- Mock peers wrote tuples for structs, which postcard encodes alike and Postbag does not. They would have sent only malformed requests,
  which some tests cannot tell from the intended misbehavior. They now use the real types.
- The first plan detected version 4 by accepting its ALPN and checking its proof of the secret. The new socket takes QUIC only after a
  sealed packet, so that was dropped. With 4 real peers of each version, upgraded 15 s apart, both sides saved writes. The new side was
  `partial` and its export exited with 4; the old side listed no problem and exported 2 of 3 records with exit code 0.

`scripts/check-wire-evolution` passes on real processes: a record with an added field is forwarded by the earlier build, an added request
is refused, and between wire versions 5 and 6 both sides name who must upgrade and confirm no absence.
