# Edge8b: An edge's large write never crossed a line under 4 kB/s

2027-01-09. Fixed. Found by the model that fixed [Edge8](bug-edge8-backlog-on-a-slow-line.md), as a case that its fix left.

**How it showed.** In a test. At 28 kbit/s, a write of 100 KiB was still unsent after ten minutes, and so was a small one behind it (B2, D67).

**Cause.** A member allowed 15 seconds for each 64 KiB of a request, and a push cannot be smaller than one operation. The edge's own limit assumed the same rate.

**Fix.** A member allows a push or a pull four minutes for each 64 KiB, either way. Once a large push has run out of time, the edge gives such pushes 16 times as long, and lets a pull pause for 75 seconds. Tablets already did the like.

**Test.** `TestAPushMayTakeLongerThanAClientsBodyMay` and `TestAnUploadThatMayBeSlowMustStillKeepMoving` for the member. `TestALargeWriteCrossesASlowLine` for the edge, at 28 and at 4 kbit/s.

**Cost.** An edge that stops in the middle of a call keeps its place at the member for four minutes. An edge that has found its line slow takes a minute longer to notice a silent parent, until it restarts or pushes 256 KiB in good time.

**What failed.** A longer time for the push alone. At 4 kbit/s the write was then made, but the pull that brought it back passed for silent.

**The same cause** kept four streams that shared 80 kbit/s from ever arriving, as a tester found (Crew13).
