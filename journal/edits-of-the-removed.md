# A removed member says that it holds edits, and an operator lets it in

2027-01-04. In force.

**The problem.** Two schedules of `TestSchedulesOfSalvageAndRemovals` failed, and `07281b9` excused both. Each was a fault of the system.

- Seed 210. A leaver was refilled and took two writes. The one peer that held its [announcement](announce-refills.md) lost its disk. The writes were stranded on a whole disk, against promise 1.
- Seed 414 of a draft. The member that answered `removed` lost its disk before that spread. The leaver had fallen silent, so the test's operator used `--force`. No write was judged lost, but only
  because any lost disk excused a leaver's writes. The lost disk may have had their one other copy, and force then strands them.

With the excuses gone seed 210 failed again. The draft is lost, so 414 became a story, which failed: `TestARemovalThatWasLostWithItsDiskCanBeRepeatedWithoutForce`.
The schedules now use no force, and a lost disk excuses only what that member wrote.

| option | why not |
| --- | --- |
| the refilling peer signs a note, which the leaver shows | needs no operator, but does nothing for a disk that answered with no peer, nor for a lost copy |
| a drained member may always hand over its own edits | whoever finds its disk could write and delete. Its edits include roster records, which cannot be skipped (R2), so they could also let themselves in |
| **it says that it holds more, and an operator lets it in** | chosen |

The claim is a roster record, since the leaver may reach only a member that the operator never looks at. One serves until an operator acts, so a thief cannot fill a disk with them.
It counts only where the clock lacks the edit that it names, so one made to a member that was merely behind dies by itself. Once let in, the leaver is like any member that was away, and R11 keeps promise 5.

A leaver fell silent so that no empty disk would believe it. Now its call says what it is, and the empty disk declines.

**The cost.** The edits wait for a person, who must judge who is calling. A removed member that is left running calls its neighbours every eighth round.
An older binary ignores the new records and declines the new call, so finish an upgrade before reopening a removal.

**Left.** A removed member claims nothing while it is off. [Three gaps](announce-refills.md#why-announcements-went) in its claim were closed later.

Seeds 1 to 6,000 of these schedules pass with this change, and so do 3,000 ordinary ones.
