# Console9: A save after another's delete said only that it was saved

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of the console.

**How it showed.** The record "had changed", and the save left a stub.

**Cause.** Neither notice looked for a delete.

**Fix.** The first says that the record was deleted, and the verdict says if the rest of it has gone.

**Test.** `TestAnEditorIsToldOfADelete`.

**Cost.** None.
