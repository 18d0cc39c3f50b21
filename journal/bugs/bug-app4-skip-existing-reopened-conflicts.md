# App4: import --skip-existing brought back values that crews had removed

2027-01-09. Fixed. Found by an independent tester, a model, while testing the clients and connectors in the round of fixes after release 2.0.

**How it showed.** Conflicts that had been resolved by keeping one value were open again.

**Cause.** A key with only some of its lines passed for the work of an interrupted run.

**Fix.** Nothing tells those two apart. So with that flag, import writes only to keys whose values are all this run's own. The other lines of such a key are named, or go to the rejects.

**Test.** `TestSkipExistingReopensNoConflict` and `TestSkipExistingBringsNoRemovedFieldBack`.

**Cost.** After an interruption between one key's lines, the operator must import the named lines without the flag.

**Rejected.** Noting a run's progress beside the file fails for standard input, and for a second run on another machine.
