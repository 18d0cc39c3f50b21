# Keep3: One value whose dictionary was lost stopped an edge's whole view

2027-01-09. Fixed. Release 2.0 stated it as the cost of [Decode1](bug-decode1-edge-drops-undecodable-values.md), and a model reproduced it in the simulator.

**How it showed.** Between a give-up that took a dictionary and its salvage, an edge that needed one such value got no change to any key (D39, D67).

**Cause.** The parent could neither send the value nor leave it out, and ended the pull.

**Fix.** It sends a marker. An edge or a tablet keeps its own copy of that version, or else answers `undecodable` for that key. A pull that has sent a marker cannot be resumed, and ends if the dictionary comes back, so a comparison brings the value.

**Test.** `TestAnEdgeKeepsTheValuesThatItsParentHasLostTheDictionaryFor`, `TestATabletRefusesOnlyTheKeyWhoseDictionaryIsLost`.
The edge's test was first run without the fix after that had landed. With a parent that sends no markers, it fails: the edge never gets a later write.
The dictionary's return has no test.

**Cost.** Each reconnection compares until the salvage. An edge's error names the key only in its text. As before, release 2.0's edges wait, and so does a patch that must cut such a value, with its stream.
