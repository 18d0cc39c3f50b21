# Wicket2: Go's UpdateDoc took a map's key that it could not find for a removal

2027-01-10. Fixed. Found by an independent tester, a model, that was trying to break the fix of [Kiosk1](bug-kiosk1-a-cleared-struct-was-taken-for-a-removal.md), which had caused it.

**How it showed.** A struct that validates lay under a key of `time.Time` at +05:30. Clearing it removed its undeclared fields, with no error (G55).

**Cause.** Two decodings of that key are not equal, so the map seemed to lack it.

**Fix.** Only the last name of a path may be missing from its map. Any other miss is refused.

**Test.** `TestUpdateDocDropsNoUndeclaredFieldWithAPartThatIsClearedOrRemoved`.

**Cost.** Removing an object with undeclared fields from inside such an entry needs `Patch`.
