# Merge10: A salvage dropped a whole version past a lost batch

2027-01-09. Fixed. Found by a developer, a model, while fixing [Merge3](bug-merge3-repeated-cut.md). Release 2.0 has it too.

**How it showed.** One patch wrote `defect` and `km`. A batch that rewrote `defect` was lost to damage in both logs. The salvage of a later patch of `km` then removed `defect` at every member, and listed nothing. The field was also lost if the first patch was itself unsent.

**Cause.** A patch that takes a version's last live part drops it whole. That drop rests on the edits that took the other parts, and a salvage entered it without them.

**Fix.** Where some edits cannot be read, a salvage turns each logged drop into a cut before it replays the log. The cut takes the parts that are named by that patch, by a later one, or by one that replaced a lost version. The drop of a needless remaking stays whole.

| option | why not |
|---|---|
| Have a drop say which parts it took | It needs new bytes, and does nothing for the logs that 2.0 has written. |
| Take only what the dropping patch names | A later delete finds the version gone and cannot cut it, so a deleted document would keep a field. |
| List each key with a drop past a gap | That is nearly every document that was written again after the loss. |

**Test.** `TestASalvagePastALostBatchRemovesOnlyFieldsThatAreNamed`: 10 of its 16 cases fail without the fix, and the rest check that nothing deleted or replaced comes back. `TestANeedlessRemakingIsDroppedWholePastAGap`.

**Cost.** A salvage with a gap parses each logged patch, and each version that one drops. Any salvage now holds one key's logged changes from all its folders at once. A log does not keep contexts, so a later patch that names the field is taken to have seen the old value.
