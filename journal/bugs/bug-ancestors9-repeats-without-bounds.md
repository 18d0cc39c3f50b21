# Ancestors9: Good patches were refused for as long as any member was away

2027-01-06. Fixed.

**How it showed.** Found by an independent tester of the fix of [Ancestors4](bug-ancestors4-recovered-over-a-lost-write.md), on real processes. One member was down, and two others took turns to read and patch the same documents.
The 15th batch of 1,000 patches got 413, and so did the third patch of 4,000 fields under a long name. Reading again did not help. The log grew up to 100 times faster than before that fix. No release had it.

**The cause.** Nothing is stable while a member is away. So each such patch cut 16 ancestors again, each with all its paths, and those cuts counted towards the limits of a patch and of a batch.
The offsets that a set repeats kept within the first, but counted towards the second.

**The fix.** A patch with the context of a current read is drafted as before that fix. It then repeats the cuts of its nearest ancestors as far as 256 bytes go. A version that is still held is cut by number, which takes a few bytes.
Repeated offsets share 2 MiB in a batch. Neither counts towards the limit of a batch.

**The test.** `TestPatchesByTurnsStaySmallWhileNothingIsStable` and `TestRepeatedOffsetsCountTowardsNoLimitAndShareTheirRoom`.

**The cost.** This undoes part of the fix of Ancestors4, whose known issue has those cases again: a patch whose paths do not fit, and a set of more sums than its share holds, which is about 2 kB in the largest batch.
A bound in proportion to the patch's text would keep more, but text is compressed in the log and a cut is not.
