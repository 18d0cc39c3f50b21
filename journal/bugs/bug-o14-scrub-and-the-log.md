# O14: A scrub said that it found no damage after finding some in the log

2027-01-05. Fixed. Found by an independent review of the operator's procedures in release 1.0.

**How it showed.** With a sector of the log overwritten, `depot scrub` printed "found no damage", and exited with 0.

**Cause.** Only the store's damage was counted.

**Fix.** The log's is counted too, and the command fails for as long as the member says `log_damaged`.

**Test.** `cmd/depot/testdata/damaged-log.txtar`.

**Cost.** `depot scrub` fails in more cases, which a script may notice.
