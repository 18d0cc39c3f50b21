# Known6: A lost disk passed for a new member

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of the known issues.

**How it showed.** A new member was excused from two of three others, took writes, and lost its disk. Those two then testified that it had never answered, and it served without its writes.

**Cause.** An excuse ended a debut that no majority had on record.

**Fix.** An excuse is refused, or has no effect, while it would leave a majority without that record (`Poll.Excusing`).

**Test.** `TestNoExcuseLetsANewMemberAnswerWithoutAMajority`.

**Cost.** A member that joined, and has no edit of its own, needs half of the others, or `--accept-stale-data` at its start. W11 keeps that case.
