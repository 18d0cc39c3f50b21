# Transfers12: A window halved the speed of a long line after an ordinary cut

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** In the simulation, 1 MiB crossed a line of 1 Mbit/s with a round trip of 600 ms in 13 rounds after a cut. With the windows of [Transfers6](bug-transfers6-very-slow-line.md) it took 27, and a longer backlog would pass the bound.

**Cause.** A window waits for each of its turns to be acknowledged, so the line is idle for a round trip after each. It ended only at 1 MiB, which no line of under 16 Mbit/s reaches.

**Fix.** It ends once 32 KiB have passed in time. That case takes 20 rounds, most of the difference being the window's growth, which is paid once.

**Test.** `TestAWindowEndsOnALineThatIsFastEnoughWithoutOne`.

**Cost, and what is left.** None was seen on 64 kbit/s, where real members took 314 s for the 1 MiB. A connection with under 512 kbit/s keeps its window, and so still idles for a round trip after each half round.
