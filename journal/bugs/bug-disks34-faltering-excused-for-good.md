# Disks34: the schedules excused failed reads for good

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** Once a member's reads had failed, a schedule excused `disk_failed`, a stopped replica and retries in doubt there until its end. So did a disk that had been read-only. A refusal that outlasted its fault would have passed.

**Fix.** A failed read, or a want of descriptors, is excused only in a start that began during the fault, or a call that began within two rounds of its end. Retries in doubt are not excused by it at all.

That showed no bug in the product. It did show that the judge itself read the retired origins through the fault, and took a failed read for edits that the member lacked, in one schedule of 700.

**Test.** `TestSchedulesOfFalteringDisks`, in which some faults fail three reads in ten, at random.

**Cost.** None, since only tests changed.
