# Disks41: an accepted, rebuilt table can bring a deleted value back

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

Release 2.0 [fetches lost retirements, and guesses none](../retirements-in-memory.md). The rest describes release 1.1.

**How it showed.** A member has [rebuilt its retired origins](bug-disks1-retired-origins-lost-twice.md). It holds a delete that its log lacks, and that no peer in reach has. The operator starts it with `--accept-stale-data`.
Its state delta no longer covers the deleted version, so the peer kept that, and gave it back in the resync.

**What is fixed.** The table's sum outlives its pages. In format 2 the offer now names the lost pages and that sum. The asker puts its own retired origins in those pages, and if they make up the sum, the sender's table is known exactly.
They do if the two had retired the same origins. Without that proof an entry too many would remove live versions. `TestAcceptingARebuiltTableBringsNoDeletedVersionBack`, `TestAcceptingARebuiltTableLosesNothingThatItsMemberNeverHad`.

A log that had been set aside long ago was also put back again if a restore came just before the damage, since that begins the node state afresh. The node state now has the dots by which the store has had a log's edits, in place of the log's name,
and a restore works those out from the backup. `TestEditsThatABackupHadStayDeletedThoughTheRetiredOriginsAreLost`.

**What is left, and why it cannot be fixed.** The peer has expired, and holds a version of an origin that the member does not know. Take two histories. In one, the member had that version, deleted it, and retired its origin. In the other, that origin reached only the peer.
The two disks then differ only in the sum, which is a one-way hash, and which also takes in origins that neither disk names. So a program keeps the version in both, and brings a value back, or drops it in both, and loses an acknowledged write, or waits.
It waits, until the operator says not to. Then it keeps the version. It does so too whenever the sum is not made up for another reason: the peer has lost entries too, or a lost origin had been reopened or renamed. The table that the two then share may lack entries, so their digest may differ from that of a member that returns.

A hole over the doubtful keys was considered, and not built. A repair is pieced together from what each member knows in full, and would bring the same versions back unasked.

**Test.** `TestAcceptingARebuiltTableBringsNothingBackThoughNoPeerCanCompleteIt`, which is expected to fail.

**Cost.** A restore reads the logs that have been set aside, and so does each start once more while one stays.
