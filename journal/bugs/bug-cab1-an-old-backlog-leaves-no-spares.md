# Cab1: A backlog over a week old left no spares

2027-01-09. Fixed. Found by an independent tester, a model.

**How it showed.** An edge sent writes that were over seven days old, and the only member was restored from a backup of just before. A delete was undone, and a value was only an orphan (D64).

**Cause.** A spare's age was counted from its writing.

**Fix.** It is counted from when its stream last gained a spare. That time is stored after the list of spares.

**Test.** `TestABacklogThatWaitedAWeekIsStillKeptAsSpares`.

**Cost.** A stream that stays in use keeps its spares until `--log-limit` or a lack of room drops them.
