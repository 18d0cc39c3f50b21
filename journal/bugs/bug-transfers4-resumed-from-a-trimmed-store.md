# Transfers4: A transfer could resume from a store that had been trimmed meanwhile

2027-01-05. Fixed.

**Found by reading.** A sender with a full disk has no snapshot, and opens its store anew for each connection. A resume compared only the clocks.
If trimming was flushed in between, the asker would lose tombstones without the watermark that allows it (R10).

**Fix.** A resume compares the watermarks too, and begins again if they differ.

**Tests.** Without the fix, the asker in `TestAResyncDoesNotResumeFromAStoreThatHasBeenTrimmedMeanwhile` restarts with neither the tombstone nor its watermark.
`TestAStoreThatHasBeenTrimmedSinceAnOfferIsNotTheSameMoment` shows the comparison.

**Cost.** It costs such a transfer its progress.
