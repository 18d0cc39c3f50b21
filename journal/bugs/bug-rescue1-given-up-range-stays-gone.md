# Rescue1: A given-up range stayed gone though a folder had it whole

2027-01-09. Open. Found by a model that listed the known limits of release 2.0.

**How it showed.** A member that had been away had a whole copy of a range that was given up. Its salvage only listed those keys (B2, B19, D35).

**Cause.** The cluster's clock covers those writes, so nothing said whether the folder had missed a delete.

**What failed.** Commit 2d1a8763 had a give-up record the edits that may have changed its range. Folders that had had them all entered each key whose record was empty. That [brought a deleted record back](bug-siding1-late-salvage-undoes-a-delete.md), so it was undone.

A second attempt put that back, and entered a key only if the member's log had every edit since the give-up and none was of that key. It passed this bug's test and Siding1's, at the member that gave up and at a refilled one.
But a stable log is dropped. With the default settings it still entered the key after 200 simulated writes to other keys, and only listed it after 600. With `--keep-changes 1h` it entered it after 3,000.
A refill makes the log stable, and comes before the salvage. So a cluster in use would seldom gain, and the attempt's 290 lines were not kept. They had yet to allow for retired origins, and for writes during the salvage.

**Why no whole cure is possible.** Once tombstones and history are dropped, as B15 demands, two histories leave the same records and clocks. In one, the key was imported and deleted after the give-up, and to enter it breaks B10. In the other, some other key was, and not to enter it breaks B2.
Only a lasting trace of each delete in the range tells them apart, which is a tombstone that is never dropped. A list is safe in both.

**What is left to try.** Holding the log after a give-up, for the retention and within its limit, would make the second attempt serve most salvages.

**Level 4 was weighed, 2027-01-10.** A new format can only add such a trace, as a ban that no version meets. That stays for good, against B15, and after the give-up of a whole table it would follow every delete in the table's range. To end it needs a fact that closes the range, after which a folder is listed as today.
It would also serve only a folder that has every edit which may have changed the range, and only the keys that nobody has written since. At full load a document is patched about twice an hour. So nearly all would still be listed, and it was not built.
One exact case needs no trace. An absent member holds the watermark back, so nothing since the give-up is trimmed until it refills. A salvage of its folder before that refill could enter every key whose record is empty.

**A second reading, 2027-01-10,** by a model that wrote none of this. It read the code, and built nothing. The argument holds: for *n* keys, a salvage must tell 2ⁿ sets of later deletes apart, so no trace of bounded size will do.
It needs less than it says. A folder that was away may also have missed a delete from before the give-up, whose only record was in the damaged block. No trace helps then, even if B15 is given up.
One mark for the whole range, set by its first later delete, would be exact for a folder that had every earlier edit. But every delete would have to look for it, and an ordinary first delete ends its use.
The loss is not silent, so there is no refusal to add. The give-up needs `--data-loss`, and the salvage counts the listed keys and prints the import that enters them.

**Test.** `TestAFolderThatHasAGivenUpRangeWholeBringsItBack` is expected to fail.
