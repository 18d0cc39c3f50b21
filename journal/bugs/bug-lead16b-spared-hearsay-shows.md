# Lead16b: After a set-aside, a replaced value showed beside a later one

2027-01-09. Fixed. Found by the model that fixed [Lead16](bug-lead16-hearsay-of-an-unseen-version.md), as a case that its fix left.

**How it showed.** In a test. At one edge, a crew replaced its value of a field twice, and another crew replaced its own in between. When the first of those writes was set aside, the value that it had replaced showed beside the crew's latest (B5).

**Cause.** Hearsay had all of a stream's earlier names, the other crew's too. Lead16's fix made up for that by sparing the hearsay of every unseen version, which spared too much.

**Fix.** The range that a pending write lists for a name now stops short of each version that the write has not seen, and of what that had replaced. The sparing has gone. Tablets have the same rule.

**Test.** `TestAWriteReplacesItsCrewsValueWhoseSuccessorIsSetAsideBesideAnotherCrews`. `TestWhateverIsSetAsideTheNotesLeftAreThoseThatNoMadeWriteDescendsFrom` draws such histories, and passed 60 seeds.

**Cost.** Crews that take turns at one key, and never read it, add a range for each turn, up to the 64 of any list.

**Not chosen.** Exact names. Each write of another key leaves a gap between two, so every long chain would carry a full list.
