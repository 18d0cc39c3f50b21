# Disks6: a block that recovers after a rename brings back old dots

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** A member renamed a branch while a sector was unreadable. The sector recovered and its hole ended ([S1](bug-s1-read-error-that-passes.md)). The member then served a version under its old dot, which now stood for the other branch's.

**Cause.** A rename changes only what it can read, and left the hole awaiting its block.

**Fix.** From the start of a rename no hole awaits anything. A peer repairs it.

**Test.** `TestASectorThatRecoversAfterARenameBringsBackNoVersionUnderItsOldDot`.

**Cost.** Where no peer has that version, it is [Disks4](bug-disks4-sector-that-recovers-too-late.md).
