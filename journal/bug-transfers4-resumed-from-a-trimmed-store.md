# Transfers4: A transfer could resume from a store that had been trimmed meanwhile

2027-01-05. Fixed.

**Found by reading,** and not shown in a cluster. A sender with a full disk has no snapshot, and opens its store anew for each connection. A resume compared only the clocks.
If trimming was flushed in between, the asker would lose tombstones without the watermark that allows it (R10).

**Fix.** A resume compares the watermarks too, and begins again if they differ.

**Test.** `TestAStoreThatHasBeenTrimmedSinceAnOfferIsNotTheSameMoment` shows the comparison. It costs such a transfer its progress.
