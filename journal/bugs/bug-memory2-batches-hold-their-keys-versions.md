# Memory2: A small batch held every version of its keys

2027-01-06. Fixed.

**How it showed.** Found by an independent review of the promises about memory and tokens. A write token gave 430 keys 600 empty siblings each. Then 300 clients each sent a batch of 15 kB that put those keys. A member with `--memory 128MiB` reached 4,209 MiB.

**Cause.** A write reads the shape of each of its records before it takes the write lock, and holds them all while it waits. A shape lists every sibling, or holds the whole of a tiny document. Only the body was in a budget.
The cache of recent reads likewise judged a document by its patches' bytes, and not by its many versions.

**Fix.** A request holds 64 KiB of shapes. It reads the rest again with the write lock, one at a time. The cache keeps no document whose versions take over 6 KiB. The same flood now reaches 217 MiB.

**Tests.** `TestSmallBatchesDoNotEachHoldTheManyVersionsOfTheirKeys`, `TestReadsDoNotKeepTheManyVersionsOfTinyDocuments`, `TestABatchReplacesAndCountsTheSiblingsThatItHadNoRoomToHold`.

**Cost.** A batch over keys with 2,000 siblings in all, or over some 150 documents that exist, reads the later ones twice, and keeps the write lock for longer.
