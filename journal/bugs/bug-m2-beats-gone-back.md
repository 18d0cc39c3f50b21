# M2: A healthy member stayed expired after a lost disk and a wrong clock

2027-01-05. Fixed. Found by an independent review of trimming in release 1.0.

**How it showed.** A depot's clock had once been fast. It lost its disk, and its neighbours restarted. Members further off ignored all its reports, and expired it.

**Cause.** They held a higher beat than its new disk began with, and only a neighbour could tell it of one.

**Fix.** A relay whose subscriber holds a beat far above its own subscribes upstream with that beat. So it reaches the author, which overtakes it. Nothing new is sent.

**Test.** `TestAFarMemberHearsADepotWhoseBeatsHaveGoneBack`.

**Cost.** None is known.
