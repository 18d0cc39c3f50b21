# View8: An index kept the log of a full member for good

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of views.

**How it showed.** A catch-up filled a small disk with log within 30 rounds. With any index declared, the member stayed `disk_full`, even after a restart.

**Cause.** The log waited for the index's checkpoint, which was not saved while the volume was full.

**Fix.** A full disk saves the checkpoints at once. An index that has failed no longer holds the log of a full disk. See [one reserve](../one-reserve.md).

**Test.** `TestAMemberThatItsOwnGarbageHasFilledWritesAgain`, half of whose cases declare an index.

**Cost.** An index that has no room even for its checkpoint is built again.
