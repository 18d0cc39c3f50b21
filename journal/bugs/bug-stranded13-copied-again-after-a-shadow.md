# Stranded13: a mended disk copies again what its shadow has sent under a branch's new name

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** A machine was resumed from a snapshot, and others had renamed its second life. Its log lost all of that life that had spread, and kept the next batch. The rest left from a [shadow](bug-disks11-read-only-and-damaged.md), and showed twice on every member once the disk was repaired.

**Cause.** The shadow knew the branch by that batch's link, and made its copies under the new name. The recovery on the disk looked under that name only for originals, found none, and made copies under the origin's twin.

**Fix.** It looks for copies there too, by their marks. A recovery that is out of reach of those copies is [Stranded7](bug-stranded7-copies-of-a-renamed-life.md).

**Test.** `TestAMendedDiskRecognisesTheCopiesThatItsShadowMadeUnderANewName`.

**Cost.** None.
