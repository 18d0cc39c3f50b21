# C14 P15: A value shows after its descendant was replaced

2027-01-05. Open.

**How it showed.** A tablet read a record's third value at one depot, and deleted it at another that was cut off. That depot then got the first value from a third, and showed it. If the edits in between are lost with a disk, it stays for good.

In P15's record a client was shown two values of a field, replaced them, patched again at a second depot, and deleted the document at a third, which had both values and neither patch. The delete's context no longer named them, though it had been shown them only two patches before.
The record does not hold contexts, but the document was busy, and [a full line forgot just those](bug-ancestors1-full-lines.md).

**The cause.** A write removes the dots that its context names. A version named only its parents, except where it was accepted, and never more than 16 ancestors.

**What was done.** Each replica's store now hands a version's ancestors on to the one that replaces it, so a context read anywhere names the line, up to 16. That cures the first case for plain values.

Having every edit carry the line was tried first. It cures the same cases, but took the log and the links past three of their budgets.

**What is left.** A value from the middle of a line of over 16 versions, more than 8 overwrites back, can still show, and so can one two generations back in a wide record, a document's field, or [behind some conflicts](bug-ancestors3-resolved-conflicts.md). No list of bounded length names them all.
A context that carried its reader's clock would: all of the key that the clock covers was shown or replaced. That needs a new kind of removal, pending too, which must be right across forks, where a clock names two branches. It has not been built.

**The test.** `TestADeleteHidesTheValuesBeforeTheOneThatWasReadAtAThirdDepot` passes. `TestADeleteHidesAValueFromTheMiddleOfALongLine`, `TestADeleteHidesTheValuesBeforeAConflictWithTheReadersOwnDepot` and `TestADeleteHidesAFieldsValueFromTwoPatchesBeforeTheOneThatWasRead` are expected to fail.

**The cost.** Until it is stable, an overwritten record has up to 16 ancestors at every replica, and so has its context. No format changes.
In the test of metadata that is 197 bytes in place of 29, with 6 members or 600, and 21 once it is stable.
