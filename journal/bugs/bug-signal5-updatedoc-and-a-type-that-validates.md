# Signal5: Go's UpdateDoc changed the wrong value if its type needed a field

2027-01-09. Fixed. Found by an independent tester, a model, that was trying to break the fix of Desk1 and Desk2.

**How it showed.** A type refused a document with no `id`. An update removed the wrong element of a sorted array, and left two deleted entries of maps, with no error (G55).

**Cause.** `UpdateDoc` learns how a type spells a value by passing it a document with only that value. It took a refusal of that document for an answer.

**Fix.** A value that shows nothing alone is tried within the stored document, and a refusal is told from an omission. And an array's pairing is no longer trusted: the type must read the same elements from the array that will be sent as from the caller's, or the update is refused.

**Rejected.** Pairing elements by likeness, with no trials. A type that sorts names and changes their case leaves no likeness.

**Test.** `TestUpdateDocMakesEachPairOfChangesOrRefusesForEveryKindOfType` applies each patch, and compares what the type then reads.

**Cost.** Two more decodings of the document for a changed array whose elements the type respells. Such a type cannot remove an element with undeclared fields from an array that it reorders: it gets `ErrUnseenField`, and needs `Patch`.
