# C15 P10: Ranges that were given up were never listed

2027-01-05. Fixed. Found by an independent review of causality in release 1.0.

**How it showed.** A member was killed part way through accepting a loss. The next run succeeded and listed only the rest, so 180 records were gone and no run had said so.

**The cause.** The list was in the run's memory.

**The fix.** Every store already keeps the declared losses. Each run now lists those, and so does `depot damage list` at any member. `TestTheRangesThatAKilledAcceptanceGaveUpAreListed` shows it.

**What it costs.** The list has the losses of earlier years too, and a range that was declared and turned out to have lost nothing.
