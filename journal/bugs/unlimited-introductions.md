# Introductions had no limit per sender

**Found by** a review of the transport, by a model.

**How it showed.** Only by reading. Each request for an introduction cost the introducer a key derivation and up to 2 packets to addresses that the sender chose. A sender with many IP addresses got a relay's `--peer-limit` for each.

**Cause.** The limit was per target, which the sender names. The forwarding limit was per sender and IP address, so that replays could not use up a victim's.

**Fix.** Each client gets 20 introductions per second, after a burst of 128. The forwarding limit has two buckets per sender: one for its validated links, and one for all others, which includes replays.

**Tests.** `gateway_limits_the_introductions_of_each_client` and `further_addresses_do_not_multiply_the_limit_of_a_sender` in `lumen-net`.

**Cost** (arithmetic). A peer without UDP or IPv4 that needs its gateway for over 128 peers at once waits for retransmissions. A holder of the secret can still multiply both limits with new keys.
