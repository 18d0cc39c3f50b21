# M5: An expired depot's slow resync stopped all trimming, unnamed

2027-01-05. Fixed. Found by an independent review of trimming in release 1.0.

**How it showed.** An expired depot came back on a slow line. The watermark stood still for the whole resync, while the status said that nobody was waited for.

**Cause.** The sender reports no more than its snapshot, and the status left out expired members.

**Fix.** While the watermark stands still, an expired member that is in reach and syncing is named in `waiting_for` at every member, and `members_expired` says that trimming waits for it.
The wait itself stays, as the fifth promise allows. Ending it would trim past the snapshot, so a resync on such a line could never finish.

**Test.** `TestTheStatusNamesAnExpiredDepotWhoseResyncHoldsTrimming`.

**Cost.** None. Trimming waits as long as it did.
