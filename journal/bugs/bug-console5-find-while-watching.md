# Console5: Find took every word for a prefix while watching

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of the console.

**How it showed.** With "Watch live" on, a status or a wagon's number gave "No records."

**Cause.** Any text was then a prefix.

**Fix.** A word with no slash is a prefix only if some key begins with it.

**Test.** `TestAWordIsSearchedForWhileWatching`.

**Cost.** None.
