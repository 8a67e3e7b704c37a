# An import right after a resume dated its rows at the start of the suspend

**Found by** the core tester, a model, on real processes of 69876ded with correct clocks.

**Symptom.** A laptop resumed, its link returned 5 s later, and an import started at once. All rows had the time at which the suspend began, so `export --since` omitted them.

**Cause.** Until it has new samples, a peer cannot tell a suspend from a clock step, and its status continues the earlier time. `lumen put` waited for network time; the import only read the status.

**Fix.** Both call `Client::read_network_time`.

**Cost.** Two empty requests per import. It waits up to 10 s after a resume, and for the neighborhood in a peer's first seconds, now also in a dry run.

**Test.** `import_waits_for_network_time_before_it_dates_its_rows` uses a wrong clock at a start, because a test cannot suspend a process's clocks. The tester's script with a suspend passes too.
