# Ops5: A write at an empty disk never spreads in a generation other than 0

2027-01-09. Open. Found by an independent tester of release 2.0, a model, in the area of the operator's tools.

**How it showed.** A member started on an empty disk with `--accept-stale-data`, and took a write. Once linked it said `old_generation`, and answered 503 for good.

**Cause.** The write makes its clock not blank, so it takes itself for an old folder, and does not adopt the generation.

**Fix.** None yet. It needs a durable note that the disk began empty, and has never linked.

**Test.** This bug's scene in `TestEachOpenBugStillShows`.
