# Decode1: An edge dropped the values whose dictionary every member had lost

2027-01-09. Fixed. Found by `depot-lab record --faults all --seed 614456024`. No release had it.

**How it showed.** Between a give-up that took a dictionary and its salvage, an edge answered 200 without acknowledged siblings that it had shown. Members answered `undecodable`. Nothing was lost.

**Cause.** A parent left out any version that it could not decode, so that one bad key would not stop an edge. That is right for an envelope that never held a value, but not for a sound one without its dictionary.
Our first story passed, since a comparison skips a record that the edge already has. It needed a sibling that the edge had missed.

| cure | cost |
| --- | --- |
| Send a marker, and have the edge answer `undecodable` | A new flag on the wire, and in the reads of both edges and tablets. The edge would discard what may be the only readable copy |
| **The parent says `damaged`** | The edge's records grow old until the salvage, which restores or removes those values. A patch that must cut one waits too |

**Test.** `TestAnEdgeKeepsTheValuesThatItsParentHasLostTheDictionaryFor`. The waiting patch has no test of its own.
