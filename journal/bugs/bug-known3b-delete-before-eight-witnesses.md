# Known3b: An expired member shows a deleted value if it has all of a context's witnesses

2027-01-09. Fixed. Found by the model that fixed [Known3](bug-known3-trimmed-delete.md), as a case that its fix leaves.

**How it showed.** In a test. A member lacked one delete, but had the later writes of eight other members. Nobody wrote again before it expired. It took a context from after the trimming, and showed the deleted value beside the new one (B5, W31).

**Cause.** A context names only the eight origins that have written latest. It showed with a retention of 20 seconds. With one, five and ten minutes it did not, since the members' own ticks or baseline came during the stall, and were witnesses.

**Fix.** If its witnesses are not the whole watermark, a context also names the expired members, each with its count of full resyncs. A member that is named answers 428 until it has had another.

**Cost.** Up to ten bytes for each expired member. That member refuses such a context even if it happens to lack nothing.

**Test.** `TestAnExpiredDepotShowsNoValueWhoseDeleteCameBeforeEightOthersWrites`.
