# Signal6: Go's UpdateDoc takes a sorted array's numbers for rounded ones

2027-01-09. Fixed. Found by an independent tester, a model, that was trying to break the fix of Desk1 and Desk2.

**How it shows.** A type writes an array in another order, and drops or respells a part of some element. Setting another field to one of the array's numbers is refused (G55).

**Cause.** `keepsRounded` pairs elements by place. It spares only an array whose elements are all shown as they are stored.

**What failed.** Matching numbers by value over the whole document. That caused [Ticket3](bug-ticket3-a-default-was-taken-for-a-rounded-number.md) and [Ticket4](bug-ticket4-an-undeclared-number-hid-a-rounded-one.md), and was undone.

**Fix.** A stored number that the type shows in another place is not lost. `UpdateDoc` [refuses where it guessed](../update-without-guesses.md).

**Test.** `TestGoTakesNoNumberOfASortedArrayForARoundedOne`.
