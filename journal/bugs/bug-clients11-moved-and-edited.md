# Clients11: UpdateDoc erased undeclared fields of a value that was moved and edited

2027-01-06. Fixed.

**How it showed.** Found by an independent tester of the clients, on a real member with no fault. A part was moved from `fitted` to `removed` and given a note, and lost its serial number. Two parts that changed places each got the other's.

**Cause.** A move was known only by the value's old encoding turning up elsewhere, and was not looked for where an object stayed.

**Fix.** A move with an edit cannot be told from a removal beside another change. So removing a value with undeclared fields is refused if the update adds any object, or changes one with a field of the same name.
So is changing such an object while another comes to be just as it was, or a new one has all its old values, or any while it keeps none. A tester of the first fix found the moves that need that rule, and an edit that it refused for no reason.

**The second fix (2027-01-08).** An object that is moved and edited, while another takes its place, can look just like one that is edited beside a new one. Refusing whenever another object has a value that it lost had been tried:
that refused ticking one task while adding another, since both have `"Done":false`, and missed a part that is replaced by one of its kind. Now zero values are no evidence, and kept values are.
An edit is refused if another object gains one of its old values, and either keeps none of its own or is now the more alike. The last condition lets one job go from `doing` to `done` while the next goes to `doing`.
Go's values have no identity, so a move that leaves no value to show for it is still taken for an edit, and the guide says so. Comparing the addresses of strings would see more, but needs `unsafe`, and numbers have none.

A `Counter` that read as zero and was moved onto a field in conflict was sent as an increment. Each now remembers the field that it was read from, in maps too, so that case is exact.

**Tests.** `TestUpdateDocRefusesToReplaceAPartWithOneOfItsKind`, `TestUpdateDocRefusesToMoveAZeroCounterOntoAConflict`, `TestUpdateDocRefusesToMoveAValueWithMoreFieldsThoughItIsEditedToo`, `TestUpdateDocRefusesAnEditBesideANewObjectThatMayBeAMove`, `TestUpdateDocSeesAMoveIntoAListThatHasItsLike`, `TestUpdateDocTakesNoObjectForItsOwnCopy`, `TestUpdateDocAddsTheFirstElementOfASetBesideFieldsThatItDoesNotDeclare`.

**Cost.** Some updates that meant no move are refused with `ErrUnseenField`, and must be made in two.
