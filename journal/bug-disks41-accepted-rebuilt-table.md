# Disks41: an accepted, rebuilt table can bring a deleted value back

2027-01-05. Open.

**How it shows.** A member has [rebuilt its retired origins](bug-disks1-retired-origins-lost-twice.md). It holds a delete that its log lacks, and that no peer in reach has. The operator starts it with `--accept-stale-data`.
Its state delta no longer covers the deleted version, so the peer keeps that, and gives it back in the resync.

**A design, which has not been built.** The offer could say that its table is partial, and the asker could add its own swept origins to it, if the sender covers its watermark. That needs format 2.
It must leave out origins with a fork, and show that the sender had not expired, since an entry too many would remove live versions. It is no help where every member has lost its table.

By reading, a log that was set aside has the same effect while it is not known to have been put back, as just after a restore: its edits are then put back again, rather than [lost](bug-disks37-rebuilt-table-covers-a-log.md).

**Test.** `TestAcceptingARebuiltTableBringsNoDeletedVersionBack`.
