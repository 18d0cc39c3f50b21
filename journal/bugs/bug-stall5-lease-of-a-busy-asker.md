# Stall5: A state delta began again if its asker had many edits of its own

2027-01-09. Fixed. Suspected by an independent tester of release 2.0, a model, and reproduced in the simulator.

**How it showed.** A transfer was cut for 100 rounds. The sender then said that its snapshot was gone, though a lease lasts for 600.

**Cause.** The sender took its asker to have caught up some other way if it reported as many edits as the snapshot had. Edits that the snapshot lacked counted too.

**Fix.** The asker's report must show the snapshot's own edits.

**Cost.** Such a snapshot, and its hold on trimming, now last as long as any other.

**Test.** `TestAStateDeltaResumesAfterACutThoughItsAskerHasManyEditsOfItsOwn`.
