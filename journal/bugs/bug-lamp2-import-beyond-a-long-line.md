# Lamp2: A CSV's count is doubled at a member whose lines have a steady delay

2027-01-10. Open. Found by an independent tester, a model. It is the remainder of [Ticket10](bug-ticket10-import-behind-a-slow-line.md), and release 2.0 has it too.

**How it showed.** A member's lines took 0.8 s each way. Most members had an increment of 4 just before a CSV with that count was imported there. In 2 to 6 of 12 imports it became 8 (G40).

**Cause.** A summary is dated by its arrival, less its queueing. A member does not measure a line's own delay.

**Not tried.** Subtracting a whole timeout, which would add five rounds to every import of numbers. An exact cure needs a link's round trip.

**Test.** `TestAMemberAllowsForItsLinesSteadyDelay` is expected to fail.
