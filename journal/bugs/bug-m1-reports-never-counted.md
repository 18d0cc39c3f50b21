# M1: Trimming stopped while writes went on, and nothing said so

2027-01-05. Fixed. Found by an independent review of trimming in release 1.0.

**How it showed.** With two full lines, or syncs of 200 ms among nine writers, the watermark stood still for as long as the writes lasted. `waiting_for` was empty.

**Cause.** A report counts once its author's own edits are here, and only the latest was kept. Each was replaced before it could count.

**Fix.** The oldest uncounted report is kept too, until it counts, or its author's later reports show that the edits it waits for were lost. A member whose reports have long gone uncounted is named in `waiting_for`.

**Tests.** `TestTrimmingGoesOnAmongWritersWithSlowDisks` and `TestAReportThatWaitsForLostEditsIsNamedAndThenGivenUp`.

**Cost.** Up to one more packed clock in memory for each member.
