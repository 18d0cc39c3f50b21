# User4: A tablet swallowed another author's save under the same key

2027-01-09. Fixed. Found by an independent tester, a model, that was trying to break this round's fixes.

**How it showed.** Two fitters each took one of ten pads, under the key `pads-job-7`. Both saves were confirmed, and nine were left.

**Cause.** The fix of Known14 left tablets out, since the author may change between a save and its repeat.

**Fix.** A tablet keeps a hash of the author with each key, and in the digest at the members. The same save by another author throws `OutcomeUnknown`, as a `Client`'s does since [Merge5](bug-merge5-retry-under-another-name.md). A sure refusal would be false if it is a repeat.

**Test.** `authors` in `TestATabletTellsTheTruth`.

**Cost.** A repeat gets the first answer only under the first author. The digest is no longer, so after an eviction the request and the author are each compared by 32 bits.

A key that release 2.0 stored has no author. The tablet takes that from the save, its spare or its records, and throws `OutcomeUnknown` if none is left. `TestATabletOpensTheStoreOfRelease2` shows it.
