# Drain a leaver only once half of the others know

2027-01-05. In force.

**The problem.** A leaver drained as soon as one member had told it to. If it then lost its disk, a majority that had heard nothing could refill it. It took writes, the removal
went by the old drain, and those writes [waited for an operator](edits-of-the-removed.md). `TestALeaverThatLosesItsDiskTakesNoWriteThatItsRemovalWouldStrand` failed so, with five members and one lost disk.

An empty disk already waits until it covers the reports of a majority of the others (R16). Any half of them has a member in that majority.

| option | why not |
| --- | --- |
| the leaver drains once all have heard | [some depot is always away](announce-refills.md) |
| the member that was asked waits until half have heard, and then removes | the disk may have been lost and refilled before they heard, and the drain would be the old disk's |
| **the leaver drains once half of the others hold its word that it has stopped** | chosen |

A disk that is refilled before then may take writes, but it has still to drain, and so names them. The word is an edit of the leaver's own, because a member already tracks who holds those.

**The cost.** A drain takes a round or two more in a small cluster. Among 600 members it needs reports from 300, and each reports once a minute. That was not measured. A leaver that is cut off with a minority cannot drain until the rest return or expire.

**Left.** R16 does not count members that have expired or are waiting themselves, so enough of those can still hide the word. So can `--accept-stale-data`. The leaver's own claim remains for these.
