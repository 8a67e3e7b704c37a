# Release 0.2.0 called a ticket with two relays truncated

**Found by** the second transport tester, a model, with real processes. It was a cost of [the second relay](ticket-has-one-relay.md).

**How it showed.** `--join` of 0.2.0 refused an intact ticket, and advised copying it again.

**Cause.** Both relays used an enum variant that 0.2.0 lacks.

**Fix.** The first relay is a plain URL. The second is packed into 44 ASCII characters, which 0.2.0 skips as an invalid URL. Base64 is 7 bytes too long.

**Test.** `release_0_2_0_decodes_a_ticket_with_two_ipv4_relays` in `lumen-net`.

**Cost** (arithmetic). Such a ticket has room for only one socket address of its contact.

**Open.** Under 300 characters hold 214 B. That leaves 19 characters for the first relay's `HOST:PORT`, and the second relay and the contact need
IPv4 addresses. Two host names could have only 26 characters together, ports included. Other pairs keep the variant that 0.2.0 refuses, so the joiner
must upgrade: `known_issue_release_0_2_0_decodes_a_ticket_with_two_relay_host_names`. The alternatives are a longer ticket or a single relay.
