# Trust1: An old session stopped a depot that was refilled under a clock that was behind

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

Incarnations are numbered from the wall clock once a disk is lost. If that was behind, the lost disk's sessions looked newer than the refill, so after the next restart one of them made a cut-off depot stop answering until its link was back.

A member's reports are numbered from the wall clock too, and peers keep those numbers rising across a lost disk. A disk that has caught up now forgives every incarnation below its latest report, apart from its own.
If every peer has restarted meanwhile, and so forgotten the reports, an old session may still cause one wait.

`TestARefillUnderAClockThatIsBehindForgivesTheLostDisksSessionsAndNoLaterOne` shows it. It costs one field in the node state, which release 1.0 ignores.
