# Check documents from outside, a field at a time

2027-01-05. Replaced by [one outside checker](one-outside-checker.md).

The five promises are meant to hold for each field of a document, but `depot-lab check` knew only plain values. The slow model and the
simulator check documents from inside, and share the authors' idea of what a context is.

## The choice

A second set of checkers for documents would have repeated the rules for lost disks, sessions and watches. Instead the record treats a field as a
key and a patch as a batch, and the existing checkers judge both. A set is a key whose siblings are its elements.

A counter needed more. Comparing its total with bounds (the acknowledged increments, and all that were sent) passes when one increment is lost and
another is doubled, and the bounds are wide under faults. So each write to a counter adds its own power of four. A total then names the writes in it and how often each
has counted, and they are siblings like any others. The price is 31 writes to a counter; the traffic moves on to new keys anyway.

The clients of values, their rate and their random streams were left as they were, and the clients of documents were added beside them.

Doctored histories show that each checker can fail on fields. So do three broken builds of the store, each in a run of 20 s on five members: a running sum
that drops its amount broke `counters` 704 times, a stocktake that leaves no offset broke it 49 times, and a patch that cuts what it had not seen broke `durability` 1,170 times.

## What it found

The first two runs, both with seed 1801, failed.

| failure | cause | what was done |
| --- | --- | --- |
| A value shown beside the patch that had replaced it | A patch's context dropped ancestors that its replica had not been sent. A tablet that deleted at one depot, patched at a second and patched at a third left an old value in conflict there, until the delete arrived | Fixed in the store: `TestAPatchsContextKeepsWhatItsReplicaNeverHad` |
| The same, with a context from a read | The checker demanded a generation of ancestors, as for values. A context names whole patches, so naming an ancestor that still has other fields would let a reader overwrite what it was never shown | The protocol now states the limit (R21), and the checker demands ancestors only of a patch's context. Nothing is lost, and the conflict goes when the patch in between arrives. Ancestors with paths would close the gap, at the price of larger contexts and records |
| Removed elements shown | The client removed an element named after a delete, which had never existed | Fixed in the client |
| 428 on a retry | The member had lost its disk and the memory of the first attempt, and a peer had brought the field back | Excused, only across a lost disk |

Five later runs with `--flips` failed.

| failure | cause | what was done |
| --- | --- | --- |
| Seed 12, with two uncallable members: a stocktake read as its value plus increments that it had seen | Its context had passed through a depot where another edit had replaced those running sums, and lost them there. They counted until that edit arrived | Fixed in the store: `TestAStocktakeReplacesASumThatWasGoneWhereItsContextPassed` |
| Seed 12 again: a watch showed a value beside its replacement's replacement | A patch that was ahead of its parent left out an ancestor that had gone from its own replica, but not from all | Fixed in the store: `TestAPatchAheadOfItsParentCutsAnAncestorThatHasGoneFromHere` |
| Seed 12, both times: one member ended damaged, holding edits that had reached no other | The store was the only copy of those edits, and a compaction ended the repair's last chance | [The log now keeps them](spare-unsent-edits.md) |
| Seed 12 once more: two fields showed a value beside its replacement | Another crew had replaced the value at the client's depot. The client's next patch made it an ancestor, and the one after left it out, though other replicas lacked that crew's edit | Fixed in the store: a patch whose context is not current cuts up to 16 such ancestors. `TestAPatchCutsAnAncestorThatAnEditWhichItHasNotSeenRemovedHere`. Cutting every ancestor would lengthen nearly every patch |
| Seed 12, the run after that: a feed listed the removal of a set's element before the element | The checker took it that a member has all that the context of its answer to a patch names. That context had been carried from another depot, and the member rightly did not wait (R4) | The checker now follows the context back to the answer that showed the element. The same record then passes, and the run before still fails |
| Seed 1804: every member ended with a hole, and none had a good copy | Not traced, but at the time sound members took on their senders' holes | They no longer do (R14), and the same seed then passed |

## Two more that the last check found

**A replaced value was shown beside its successor** (`depot-lab check --seed 8001`). A client removed a field with a patch that also wrote another, and set the field again at a second depot.
A patch whose context has seen all that its replica holds cuts only what is left, and trusts that it thereby waits for whatever removed the rest. But a null leaves nothing to cut, so a third depot could deliver the new value without the null.

| option | why, or why not |
| --- | --- |
| always cut the ancestors again | up to 16 copies of the patch's paths in every edit |
| wait for every version in the context | more bytes and more waiting for every read and patch, which is the usual case |
| wait for versions whose nulls fit the patch | a later patch may have removed that version, or its tombstone |
| **wait for the writer's own patches since its read** | chosen: a flag in the context, and at most one dot for each depot that the writer has used. A read's context costs what it did |

We reasoned about these costs, and did not measure them. The slow model and the oracle had allowed any extra value at a replica that lacked an earlier edit. Now neither allows a string that the replacing client had been shown
or had written, among a document's first 17 writes, which is about the outside check's limit. With the fix taken out, 1 of 200 schedules of documents fails; 8,000 histories of the slow model still missed it, so named tests hold the rule.

**A tag changed with no write.** It hashed the dots in the context, and so that of a patch which descriptions had emptied, until each replica collapsed it away. It now hashes the patches that still have a value or a marker.
Those are part of the view, which the slow model's test compares with that of a replica that never collapses.
