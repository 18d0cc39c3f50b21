# Stranded11: a shadow takes more memory than the guides allow

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** A real member with `--memory 128MiB` sent 160 MiB of log from a read-only disk whose store was damaged. It peaked at 434 MiB, where 256 are allowed. This came with the fix of [Disks11](bug-disks11-read-only-and-damaged.md), and was never released.

**Cause.** The shadow's files and its replica each had the whole budget, and one part's files were kept while the next was made.

**Fix.** Each has half, though no less than 64 MiB of it, and the files are dropped first. The same run peaks at 196 MiB, and takes as long.

**Test.** `TestAShadowKeepsToItsMembersMemory`.

**Cost.** A shadow leaves its store out sooner, and sends in more parts.
