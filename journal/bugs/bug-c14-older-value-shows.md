# C14 P15: A value shows after its descendant was replaced

2027-01-05. Fixed. Found by an independent review of causality in release 1.0.

**How it showed.** A tablet read a record's third value at one depot, and deleted it at another that was cut off. That depot then got the first value from a third, and showed it. If the edits in between are lost with a disk, it stays for good.

In P15's record a client was shown two values of a field, replaced them, patched again at a second depot, and deleted the document at a third, which had both values and neither patch. The delete's context no longer named them, though it had been shown them only two patches before.
The record does not hold contexts, but the document was busy, and [a full line forgot just those](bug-ancestors1-full-lines.md).

**The cause.** A write removes the dots that its context names. A version named only its parents, except where it was accepted, and never more than 16 ancestors.

A counter did the same after one write: a delete with the context of a set left the sums that the set had replaced, since a sum is not removed by its dot.

**The fix** is R29. No list of bounded length names every ancestor, so a line now says where it ends, and a write is made only if its depot has the versions at those ends. They have removed the rest.
Otherwise it is refused, and changes nothing. Whatever cannot keep a line, such as a wide record or a stable version, just leaves an end, and so costs a refusal and never a wrong answer.

A context that was read at the same depot must never be refused. One was, since the draft of a large document did not know of recovered copies. A version that the record holds now always counts as having come.
Two more seemed to be, in real runs, but [the check had mistaken where they came from](bug-ancestors6-unknown-fork.md).

To keep refusals rare, a line grows to 128 while it is narrow, and a patch inherits the lines of those that it finishes off. The flag for heirs, and the choice of which old ancestors to keep, are gone.

**What else was weighed.**

| design | why not |
| --- | --- |
| Every edit carries its line | It was tried. It took the log and the links past three of their budgets, and is still bounded. |
| A context carries its reader's clock, or a range of counters for each writer | It never refuses. But a range has no marks, so across a fork it removes the other life's writes, at some replicas and not at others. That trades a passing wrong answer for a lost write. |
| Refuse every context that is ahead | A tablet could not carry an edit to a cut-off depot at all. |
| Refuse reads while a removal is pending | That never ends if the awaited edit is lost. |

**The test.** `TestADeleteHidesAValueFromTheMiddleOfALongLine`, `TestADeleteHidesTheValuesBeforeAConflictWithTheReadersOwnDepot` and `TestADeleteHidesAFieldsValueFromTwoPatchesBeforeTheOneThatWasRead` are made and hide it.
`TestADeleteThatCannotHideEveryOlderValueIsRefusedUntilTheEditsHaveCome` and `TestAnExpiredDepotRefusesADeleteOfAValueThatIsStableWithoutIt` have the refusals.
The simulation's oracle, the slow model of documents and the recorder's judge now follow ancestors however far back.

**The cost.** A context is no longer good at every member at every moment, as [D3](../../docs/guarantees.md) has it, which is [Ancestors5](bug-ancestors5-context-refused.md). [The protocol](../../docs/protocol.md#causality) lists the writes that are refused. Until it is stable, a record that is overwritten again and again has up to 128 ancestors of 19 or 20 bytes, and so has its context.
Once stable it has none, with 6 members or 600. In format 2 an ancestor has two more bytes. A context has one new flag, which [a retry's fingerprint leaves out](bug-upgrade5-counter-set-twice.md). Format 1 has no room for the two bytes, so a cluster has the whole fix only once its upgrade is finalized.
