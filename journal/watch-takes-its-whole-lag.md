# A watch takes at once all that it is behind by

2027-01-04. In force.

This was the first of [three stalls on 200 machines](shed-relaying.md), where its figures are.

Three members showed edits 12 to 19 s late, two while they served a replay and one after a restart. We first blamed the replay. But their readings had them
*delivering* 24,000 edits a second throughout. A watcher took one block of the log each time that it ran, and on a full core it ran too seldom. It now
takes all that it is behind by, up to 16,384 entries. By those counts reads were fresh all along, but a client that watched would have seen what the lab saw.
