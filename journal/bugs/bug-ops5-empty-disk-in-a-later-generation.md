# Ops5: A write at an empty disk never spreads in a generation other than 0

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of the operator's tools.

**How it showed.** A member started on an empty disk with `--accept-stale-data`, and took a write. Once linked it said `old_generation`, and answered 503 for good.

**Cause.** The write makes its clock not blank, so it takes itself for an old folder, and does not adopt the generation.

**Fix.** Such a disk names each of its origins in a reserved record. A replica that has only those, and nothing stable, takes up a later generation as an empty one does. The record is replicated, since two such disks may have linked with each other.

**Test.** `TestWritesAtEmptyDisksJoinALaterGeneration`, and this bug's scene.

**Cost.** One small edit at each such start. Once it hears of the generation, the member stops answering until it is filled.
