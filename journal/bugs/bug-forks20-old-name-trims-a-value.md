# Forks20: An old name in the trimming queue removed the other life's value

2027-01-06. Fixed. Found by its developer while fixing [Forks21](bug-forks21-old-name-during-a-state-delta.md).

**How it showed.** A member renamed a branch that had deleted a key. The other life had put a value under that key with the same dot. After damage to the trimming queue the member no longer had the value, and nothing said so.

**Cause.** The damage uncovered the tombstone's entry under its old name. The repair drops such an entry only if the clock does not cover it ([Forks2](bug-forks2-old-names-uncovered.md)), and by now the other life's edit had come.
Trimming removes an entry's dot from its record without reading that, so it removed the value.

**Fix.** For a dot that a known fork has doubled, trimming reads the record, and leaves a version that is no tombstone. If the record is in a hole it only drops the entry, since the end of a hole queues its tombstones again.

**Test.** `TestAnOldNameThatDamageUncoversInTheQueueTrimsNoValueOfTheOtherBranch`.

**Cost.** One read under the write lock for each tombstone that a forked origin has made since its fork, up to 512 in one hold. It was not measured. Other origins pay nothing, and no format changes.
