# R2: A depot with a slow disk or line never finished a state delta

2027-01-05. Fixed. Found by an independent review of replication in release 1.0.

**How it showed.** With syncs of over half a second, or a line of about 100 kbit/s, every sender said "that snapshot is gone", for ever.

**Cause.** The sender waited five seconds for the acceptance of its offer. The asker was silent while the offer arrived, and while it saved the terms.

**Fix.** The asker pings from the start of a connection to the end of the install, and the sender from the ask to the last part. Release 1.0 accepts those pings. An asker that only pings is
given 600 rounds at each step, so that a hung disk cannot hold a lease for ever. [Transfers8](bug-transfers8-very-slow-disk.md) has replaced that limit. A resumed offer leaves out the trails, which the asker has.

**Tests.** `TestADepotWithASlowDiskFinishesItsStateDelta`, `TestADepotOnASlowLineFinishesItsStateDelta` and `TestAnAskerThatOnlyPingsDoesNotHoldItsSenderForEver`.

**Cost.** An asker whose disk hangs holds trimming, and one of its sender's two places, for up to 600 rounds more.
