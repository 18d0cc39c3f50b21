# P3: A sound member took another's holes after an acceptance had ended

2027-01-05. Fixed. Found by the promise check of release 1.0.

**How it showed.** Soon after a loss had been accepted, an old disk came back. A sound member took its hole, refused keys that it had in good order, and a second loss had to be accepted.

**The cause.** An acceptance invited every member to take holes, and the invitation ran out only after 30 rounds.

**The fix.** There is no invitation any more, since [every member takes holes as the last way](bug-s8-a-hole-holds-back-edits.md), and [an old disk's hole for a loss is not passed on](bug-p2-backup-after-a-loss.md). The request still carries it, for peers of release 1.0.
`TestAnAcceptanceLeavesNoMemberReadierToTakeHoles` and `TestABackupFromBeforeAnAcceptedLossSendsItsEditsAndNoHole` show it.

**What it costs.** A sound member can now take a hole at any time, though only after a refusal and six rounds. An acceptance that is begun at once may wait some rounds longer for the members to be level.
