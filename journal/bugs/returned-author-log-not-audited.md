# Open: an author is `complete` before it has delivered a returned log file

**Found by** the storage tester, a model, with real processes.

**Symptom.** All replicas of 600 saves were lost, and `lumen recover` ran. The author started without its log file, and then with it. Its records outside its slice were `not_found` while it was `complete`: for 1 s, and for 44 s with `--upload-limit 30kB`.

**Cause.** The start without the file finishes the audit, which sets `RecoveryTimes::delivered`. A later start renews only [the holder's spread](returned-log-file-not-spread.md). By reading, [records that become readable](readable-records-not-spread.md) renew no audit either.

**Why it is open.** Regained records must reset `delivered` and `AuditProgress`, but [a start cannot detect them](spread-at-every-start-needs-room.md). A reset at every start would make `complete` depend on the holders of all saves. No fix was attempted, and there is no test.
