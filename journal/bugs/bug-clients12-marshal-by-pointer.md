# Clients12: Update stored `{}` for a field that marshals by a pointer

2027-01-06. Fixed.

**How it showed.** Found by an independent tester of the clients, on a real member with no fault. An `Update` of a note wrote `{}` over a `big.Int` beside it.

**Cause.** It decoded through a pointer, and encoded a copy, on which such a method is not found.

**Fix.** It encodes through the pointer too. That does not reach the values of a map, as a tester of the fix found, so it also refuses a value that it could not read again. So does `UpdateDoc`, which dropped such an edit.

**Tests.** `TestUpdateStoresAFieldThatMarshalsByAPointer`, `TestUpdateStoresNothingThatItCouldNotReadAgain`, `TestUpdateDocRefusesATypeThatCannotReadWhatItWrites`.

**Cost.** One more decoding.
