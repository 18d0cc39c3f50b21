# User5: Five watches kept a tablet's saves unsent

2027-01-09. Fixed. Found by an independent tester, a model, that was trying to break this round's fixes.

**How it showed.** Another tab had five watches at the tablet's parent. A save stayed pending, with `connected` true, until they ended.

**Cause.** The tablet's pull held the browser's sixth connection. The fix of Public8 had only a `Client` ask for room.

**Fix.** A tablet's requests ask for room too. Its pull is counted among the streams, but does not hang up, since a comparison would have to begin again.

**Test.** `watches` in `TestATabletKeepsSyncing`.

**Cost.** Such a push takes half a second longer, and the watches reconnect for it, and for each report.
