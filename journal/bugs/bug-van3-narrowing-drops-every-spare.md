# Van3: Dropping a prefix drops the spares of the others

2027-01-09. Fixed. Found by a model that tested the fix of [Edge14c](bug-edge14c-delete-lost-with-every-member.md).

**How it showed.** An edge deleted a record, and then lost an unrelated prefix. Every member was restored, and the record came back (D64).

**Cause.** A site must not keep a withdrawn prefix's records, so edges and tablets dropped all their spares.

**Fix.** They empty only the spares of the withdrawn keys. An emptied one keeps its label and hashes, and is sent as one that was set aside is, so its stream has no gap. A batch is emptied whole, with the earlier spares of its keys.

**What was rejected.** Sending the remaining part of a batch, which would not be atomic. Emptying such a batch alone: an earlier spare could then bring back what it had deleted.

**Test.** The scene Van3, `TestAnEdgeThatDropsAPrefixKeepsTheSparesOfTheOthers`, `TestATabletThatDropsAPrefixKeepsTheSparesOfTheOthers`.

**Cost.** After a restore, each emptied spare begins a new push. A batch that touched a withdrawn key is not sent again.
