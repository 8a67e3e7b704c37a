# A peer from another network denied records, and ended every quorum

**Found by** the storage tester and the operator tester, both models, on real processes of 69876ded.

**Symptom.** Another network's ticket was refused without a remedy, so users followed that of another message, and deleted `network.state`. Two such joiners were a quorum of the old network's voters, and denied 32 of 32 saved records
while the members were unreachable. One that was present for 10 s ended the quorum of the whole ring until `lumen recover`. Each published the old network's records in the new one.

**Cause.** Only `network.state` named the network. A first start reset the slice, but kept the ledger, the contacts and the log.

**Fix.** `network-id.state` has a hash of the secret, and every start compares it. A directory with records refuses any other network, and also a first start if it has no ID; the messages name safe remedies.
A directory without records forgets its ledger, slice and contacts before it gets the new ID. That replaces the two special cases of a first start.
Salting the origins with the secret would have protected the quorums only, and an ID in the ledger is lost with it.

**Cost.** One file, read at each start, and four more fsyncs at the first. A directory of an earlier release that has lost `network.state` needs a copy of that file from any peer of its network.

**Tests.** `records_stay_in_their_network_after_network_state_is_deleted` and `peer_without_records_brings_no_voter_into_another_network`.
