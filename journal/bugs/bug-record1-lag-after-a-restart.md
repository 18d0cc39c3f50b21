# Record1: After a restart the lag of conflicts was too small

2027-01-09. Fixed. Found in this round by an independent tester of release 2.0, a model, which checked a record of requests against the promises.

**How it showed.** A conflict of ten seconds' age was neither listed nor counted for a second after a clean restart, while `conflicts_lag_seconds` said 0.1.

**Cause.** If the table had been exact at the store's last flush, the lag was counted from the start, though the log then replayed older edits.

**Fix.** It is counted from the checkpoint's time until the replayed keys have been checked.

**Test.** `TestTheLagAfterARestartCoversTheEditsThatWereReplayed`.

**Cost.** For that moment the lag may be too high.
