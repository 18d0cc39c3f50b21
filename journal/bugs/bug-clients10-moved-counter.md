# Clients10: UpdateDoc lost the count of a counter that was moved and added to

2027-01-06. Fixed.

**How it showed.** Found by an independent tester of the clients, on a real member with no fault. A part's 80,000 km were moved to another field with 120 more, and 120 was stored. A stock of 800 that was replaced by a new `Counter` of 100 became 900.

**Cause.** A `Counter` that has been added to encodes only its increment, which was sent wherever it stood.

**Fix.** An increment is sent only to a field that holds the count which was read. Any other field is set to the counter's value.
A tester of that fix found that it missed a counter which `omitzero` leaves out, and that is mended too.

**Test.** `TestUpdateDocSetsACounterThatWasNotReadFromItsField`.

**Cost.** An update with an increment copies and encodes its value once more.
