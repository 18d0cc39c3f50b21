# Clients11: UpdateDoc erased undeclared fields of a value that was moved and edited

2027-01-06. Open, and narrowed.

**How it showed.** Found by an independent tester of the clients, on a real member with no fault. A part was moved from `fitted` to `removed` and given a note, and lost its serial number. Two parts that changed places each got the other's.

**Cause.** A move was known only by the value's old encoding turning up elsewhere, and was not looked for where an object stayed.

**Fix.** A move with an edit cannot be told from a removal beside another change. So removing a value with undeclared fields is refused if the update adds any object, or changes one with a field of the same name.
So is changing such an object while another comes to be just as it was, or a new one has all its old values, or any while it keeps none. A tester of the first fix found the moves that need that rule, and an edit that it refused for no reason.

**What is left.** An object that is moved and edited, while another takes its place, can look just like one that is edited beside a new one: `TestUpdateDocRefusesToReplaceAPartWithOneOfItsKind` is expected to fail. Its undeclared fields then stay under their name.
Refusing whenever another object has a value that it lost was tried. That refused ticking one task while adding another, and still missed a part that is replaced by its like. Go's values have no identity, so no comparison is exact. Declaring every field of such a type is.
A tester of Clients30's fix found the same of a `Counter` that reads as zero and is moved onto a field in conflict: it is sent as an increment. `TestUpdateDocRefusesToMoveAZeroCounterOntoAConflict` is expected to fail.

**Tests.** `TestUpdateDocRefusesToMoveAValueWithMoreFieldsThoughItIsEditedToo`, `TestUpdateDocTellsAnEditBesideANewObjectFromAMove`, `TestUpdateDocSeesAMoveIntoAListThatHasItsLike`, `TestUpdateDocTakesNoObjectForItsOwnCopy`, `TestUpdateDocAddsTheFirstElementOfASetBesideFieldsThatItDoesNotDeclare`.

**Cost.** Some updates that meant no move are refused with `ErrUnseenField`, and must be made in two.
