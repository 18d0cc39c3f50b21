# Rescue3: An old backup could outrank its cluster by a digest

2027-01-09. Fixed. Found by a model that read the migration. An independent tester, a model, then showed it on real processes, as Shed11.

**How it showed.** A backup of release 1.0 is restored, and every other member says `old_generation`.

**Cause.** A migration's generation is a weight and a digest. `addFold` weighs at most 15 writes over a fold, and none that only moves an offset. So a backup and its cluster can have one weight, and the digest then decided.

**Fix.** In such a tie a disk that is not yet trusted gives way, and does not name its generation in a refusal. A trusted one heeds only refusals.

**Not chosen.** Other weights would part this release's migrations from those of 2.0.

**Test.** `TestAnOldBackupNeverOutranksItsClusterByItsDigest`.

**Cost.** None. An old disk that passes for current, as under `--accept-stale-data`, cannot be told from its cluster, and the digest decides.

**Fixed since.** [Rescue3b](bug-rescue3b-accepted-old-disk-outranks.md).
