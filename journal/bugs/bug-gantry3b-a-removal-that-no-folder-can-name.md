# Gantry3b: Forced salvages across a cut undo a removal that the later one cannot name

2027-01-10. Open. Found by the model that fixed [Gantry3](bug-gantry3-forced-salvages-undo-a-delete.md), as the case that its fix leaves.

**How it showed.** In a test. A lost write was deleted, and the tombstone was trimmed, since the members that lacked it had expired. That folder and an earlier one were salvaged with `--force` on the two sides of a cut, and the value came back (D36, B10).

**Cause.** A ban needs a key, and neither the later folder nor its member's replica has this one. By reading, the fix also misses these removals:

- those of a version that the salvaging member has, and that the other side lacks;
- bans that go by stamps, since a copy has a new stamp;
- the fields that a collapse has taken out of a stored patch; and
- those whose bans would add over 32 KiB to one record.

**What was tried.** The bans of Gantry3's fix were built, and this test fails with them. A cure needs the salvage to publish which lost edits its folders have seen, so that any other run's copy of one can be compared with it. That has not been built.

**To avoid it.** Salvage all the folders of one accident together, or the later one again after the cut.

**Test.** `TestSalvagesAcrossACutUndoNoDeleteThatHadBeenTrimmed` is expected to fail.
