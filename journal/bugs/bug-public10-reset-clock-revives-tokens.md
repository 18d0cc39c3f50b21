# Public10: A clock that was reset revived expired tokens

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of public reports.

**How it showed.** A member that woke in 1970 let an expired token write and take a backup, and had no condition.

**Cause.** An expiry was judged by the wall clock alone.

**Fix.** A clock before 2026 is plainly wrong. A member or an edge then has `clock_wrong`, and counts on from the time that a neighbour or a parent last gave, or else that its disk saved.

**Test.** `TestAClockThatIsResetRevivesNoToken`.

**Cost.** One small frame on each link. Until it has a link, such a site is late by its time switched off and up to ten minutes. A clock that is slow but after 2026 is still believed.

**Rejected.** Never letting the time go back. One start with a clock in the future would then refuse every token that expires, for good. Refusing such tokens while the clock is wrong would stop a cut-off depot from saving.

**What is left.** No program could tell a slow but plausible clock from a right one at a site with no link, or know whose is wrong when two differ, so the deployment guide asks for a clock that is roughly right.
