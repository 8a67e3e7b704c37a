# Flags did not override variables in the choice of the network

**Found by** the operator tester, a model.

**Symptom.** `--new-network` with `LUMEN_JOIN` set was a usage error, and so was `--join` with `LUMEN_NEW_NETWORK=false`. That variable did not override `new_network = true` in
`config.toml`, so a network was founded against it.

**Cause.** The parser's rule for conflicts treats a variable like a flag, whatever its value. The merge with the file could not tell `false` from unset.

**Fix.** The two options conflict only if both come from the same kind of source. Otherwise the flag wins. The process that replaces this one, to hide the ticket, inherits the decision.

**Test.** `choice_of_the_network_follows_the_precedence_of_options`.

**Cost.** None.
