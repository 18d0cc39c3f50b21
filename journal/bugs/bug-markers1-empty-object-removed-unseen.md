# Markers1: An empty object was removed by writes that never saw it

2027-01-06. Fixed. Found by the promise check, on real processes. Release 1.0 has it too.

**How it showed.** After 16 patches of `{"faults":{}}` with no context, a client read. Crews X and Y then sent the same patch. `{"faults":null}` with the read's context, and again with Y's answer, removed the object, though neither had seen X's write.

**The cause.** A patch cuts all but 16 of the markers that it has not seen, so that they do not pile up. Y's marker then stood for X's, and Y's context could remove it.

**The fix.** The answer to such a patch says so, in the way that it marks a running sum which holds others' increments. A write with that context which would remove the object, or one around it, is refused. One that writes inside it is taken, and passes the mark on.
A read has seen all that the marker stands for, so its context is never refused for this.

Two independent testers broke the first fix. Running sums crowded the mark out of a long chain of answers, and marks crowded out a sum, so that a set to 100 read 105. One mark for each object is now always kept, outside that room.
And a depot that lacked the marker took a patch that cut it, after which a read there had not seen what it stood for. That patch now gets 428 until the marker has come.

To leave the marker in place of refusing was rejected: the object would stay though every write of it had been seen and removed. To keep every marker would have patches with no context refused in the end.

**The test.** `TestAContextCannotRemoveAnEmptyObjectThatStandsForOneWhichItHasNotSeen`, `TestNoRunOfPatchesDropsTheMarkOfAnEmptyObjectThatStandsForOthers`, `TestADepotThatLacksAnEmptyObjectWhichStandsForOthersDoesNotCutIt`, `TestMarksOfEmptyObjectsCrowdNoSumOutOfAContext`.

**The cost.** That write gets 428, and its client must read, even where the 16 other markers would have kept the object. A patch of nothing but nulls leaves a marker for the whole document, so this can refuse a delete too.
Release 1.0 passes over the mark.
