# Clients11: UpdateDoc erased undeclared fields of a value that was moved and edited

2027-01-06. Fixed.

**How it showed.** Found by an independent tester of the clients, on a real member with no fault. A part was moved from `fitted` to `removed` and given a note, and lost its serial number. Two parts that changed places each got the other's.

**Cause.** A move was known only by the value's old encoding turning up elsewhere, and was not looked for where an object stayed.

**Fix.** A move with an edit cannot be told from a removal beside another change. So removing a value with undeclared fields is refused if the update adds any object, or changes one with a field of the same name.
So is changing such an object while another comes to be just as it was, or a new one has a value that it has lost. A tester of the first fix found the moves that need that rule, and an edit that it refused for no reason. Two that change places and are both edited still count as two edits: nothing is lost, and each field stays under its name.

**Tests.** `TestUpdateDocRefusesToMoveAValueWithMoreFieldsThoughItIsEditedToo`, `TestUpdateDocAddsTheFirstElementOfASetBesideFieldsThatItDoesNotDeclare`.

**Cost.** Some updates that meant no move are refused with `ErrUnseenField`, and must be made in two.
