# Forks28: Edit recovery judged a log again after its proof had gone

2027-01-06. Fixed. Found by an independent tester of the fixes, on real processes.

**How it showed.** An image was put back without its store while a third member was away. The operator gave a time, `edits_in_doubt` ended, and a counter was right.
When the third member returned, an increment counted twice for good. If the setting had been taken out, the member said `edits_in_doubt` again.

**Cause.** Recovery makes a last pass when the member has caught up, and only that one was remembered. An earlier pass had proven the increment common by a later edit's tombstone, which was trimmed once everybody had it.
Overwriting a value has the same effect. Its developer found two twins. A fork that was proven moved back in the same way with nobody asked, and the word `never` was forgotten if it was taken out before that pass.

**Fix.** After each whole pass the node state keeps how far the logs were taken for common, by proof or on the operator's word. Later passes do not doubt those edits, and do not move a twin's fork back over them.
That is kept only where the replica had gone on from there with edits that are not the logs', since otherwise it may have them from nowhere else. Another word from the operator ends it, so a wrong one can still be corrected until the member has caught up.
`TestRecoveryDoesNotJudgeAgainWhatItHasFoundCommon` shows it.

**What was weighed.** Counting the log as finished after an earlier pass needs no new field. But that would also spare the edits that had only been copied, or put back as they were, and lose them if the store went again.

**Cost.** Two more fields in `standing.json`, which release 1.0 ignores. A pass that ends in `edits_in_doubt` keeps nothing, so proof that goes before the operator has answered is still lost, as the runbook allows.
