# Wicket5: An edge's remake sent its whole backlog again for each write

2027-01-10. Fixed. Found by an independent tester, a model. The first fix of [Kiosk5](bug-kiosk5-one-remake-made-every-later-save.md) had caused it.

**How it showed.** On a line of 2 Mbit/s, 93 of 900 writes left in 45 s (G22).

**Cause.** An edge had to ask for each write. A delete between two needed no remake, so the next push was a full one, of which the home took nothing.

**Fix.** A push with hashes, which only an edge sends, ends the doubt of its whole stream again.

**Test.** `TestAnEdgesRemakeSendsItsBacklogOnlyAFewTimes`.

**Cost.** None.
