# Resumed5: A forked member was told to accept stale data, and a waiting log had no condition

2027-01-09. Fixed. Found by models that reviewed release 2.0, which stated it as a limit.

**How it showed.** Beside `dots_used_twice`, the advice of `stale_disk` ended with `--accept-stale-data`. A log that waited for a keeper of hashes took room, and nothing said why (D52).

**Cause.** Each condition was judged by itself, and the check of a log reported only forks.

**Fix.** Beside an own fork or `edits_in_doubt`, `stale_disk` points to that condition. The log raises `hashes_awaited`. There is no cost.

**Tests.** `TestAMemberThatHasForkedIsNotToldToAcceptStaleData` and `TestALogThatWasSetAsideWaitsForAKeeperOfHashes`.
