# Console4: A double click discarded two drafts

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of the console.

**How it showed.** A double click on the first Discard dropped the next record's draft too.

**Cause.** The second draft's button moved under the pointer.

**Fix.** That of [Console1](bug-console1-double-click-deletes.md).

**Test.** `TestADoubleClickPressesOnlyOneButton`.

**Cost.** None.
