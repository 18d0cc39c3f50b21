# Console1: A double click deleted a record with no question

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of the console.

**How it showed.** A double click on "Delete…" deleted the record everywhere.

**Cause.** The first click put the confirming button under the pointer.

**Fix.** The second click of a double click presses no button, anywhere in the console. Moving that one button would have left the same slip at Discard, Undo and Drop.

**Test.** `TestADoubleClickPressesOnlyOneButton`.

**Cost.** Two quick clicks on one button count as one.
