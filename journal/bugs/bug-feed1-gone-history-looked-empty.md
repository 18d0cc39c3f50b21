# Feed1: A feed whose edits had gone looked empty

2027-01-10. Fixed. Found by a model that tried release 3.0 as a railway's engineer would.

**How it showed.** `depot changes wheelset/` printed nothing and exited with 0, a minute after the edit. Nor did anything say that `--log-limit` was cutting `--keep-changes 30d` short.

**Cause.** Only a reader with a position was told of a gap. One that began at the start was taken to have no past.

**Fix.** A page from the start has `gone_before` if the log does not begin at its first entry, the store had records before that entry, or the page passed over a state delta. The command then exits with 1. The feed compares the log's oldest entry with its own marks of time each round, and raises `changes_cut_short`.

**Test.** `TestAFeedThatSkipsAStateDeltaSaysSo` and `TestAFeedThatTheLogsLimitCutsShortSaysSo`.

**Cost.** The log does not know what it has dropped, so the warning also comes when only other prefixes' edits, or the roster's, have gone. After a restart the condition waits for the next drop.
