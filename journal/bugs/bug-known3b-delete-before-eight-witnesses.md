# Known3b: An expired member shows a deleted value if it has all of a context's witnesses

2027-01-09. Fixed. Found by the model that fixed [Known3](bug-known3-trimmed-delete.md), as a case that its fix leaves.

**How it showed.** In a test. A member lacked one delete, but had the later writes of eight other members. Nobody wrote again before it expired. It took a context from after the trimming, and showed the deleted value beside the new one (B5, W31).

**Cause.** A context names only the eight origins that have written latest. It showed with a retention of 20 seconds. With one, five and ten minutes it did not, since the members' own ticks or baseline came during the stall, and were witnesses.

**Fix.** If its witnesses are not the whole watermark, a context also names the expired members, each with two counts of stable edits: those of all other members, and those of the unexpired. A named member that has fewer answers 428.
What it writes while it is cut off cannot raise those. An edit that only it holds, of a member whose disk is lost, can.

**First try.** A named member refused until its next full resync. Schedules of aging clusters then found members that lacked nothing, and refused.

**Cost.** Up to about 15 bytes for each expired member.

**Test.** `TestAnExpiredDepotShowsNoValueWhoseDeleteCameBeforeEightOthersWrites`.
