# Transfers8: A depot with a very slow disk never finished a state delta

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** With every sync taking 70 rounds, the asker began its transfer again for ever.

**Cause.** [R2](bug-r2-slow-transfers.md) gave an asker that only pings 600 rounds at each step, and a step can take a dozen syncs. A sender's write also failed after 60 rounds in which the asker read nothing.

**Fix.** Only the asker can tell a slow disk from a hung one, so it now judges. It hangs up after 600 rounds in which it has neither waited for the sender nor ended a slow sync. The sender waits, and lets its writes wait, for as long as it is pinged.
The resync now takes some 45 syncs, and sends each record once.

**Tests.** `TestADepotWhoseEverySyncTakesOverAMinuteFinishesItsFirstResync`. `TestAnAskerThatOnlyPingsDoesNotHoldItsSenderForEver` is as it was.

**Cost.** A slow asker holds trimming, and one of its sender's two places, for as long as it takes. The first sync of over 600 rounds counts as a hang; after it the asker also allows twice what its last slow sync took (`TestADepotFinishesItsResyncThoughOneSyncOutlastsALease`).
A member that is too slow to report within the retention, while others write, expires again after its resync. That costs only time: in a trial its own write left at once, and it was level some 90 syncs after the writes stopped.
