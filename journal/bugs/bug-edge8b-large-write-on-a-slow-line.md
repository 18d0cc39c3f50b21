# Edge8b: An edge's large write never crosses a line under 4 kB/s

2027-01-09. Open. Found by the model that fixed [Edge8](bug-edge8-backlog-on-a-slow-line.md), as a case that its fix leaves.

**How it showed.** In a test. At 28 kbit/s, a write of 100 KiB was still unsent after ten minutes, and so was a small one behind it (B2, D67).

**Cause.** A member allows 15 seconds for each 64 KiB of a request, and a push cannot be smaller than one operation. On a slower line, an operation that takes over 15 seconds is therefore ended each time, even if it is under 64 KiB.

**To avoid it.** On a line under 4 kB/s, keep each write or batch smaller than the line carries in 15 seconds.

**Test.** `TestALargeWriteCrossesASlowLine` is expected to fail. Its simulated line stands in for the member's time limit, so a cure at the member would need another test.
