# App3b: Go's UpdateDoc stores a copied fraction rounded

2027-01-09. Fixed. Found by the model that fixed [App3](bug-app3-a-copied-integer-was-rounded.md), as a case that its fix leaves.

**How it showed.** In a test. The number 0.12345678901234567890123 was read into an `any`, and copied to another field. It was stored as 0.12345678901234568, with no error (G57).

**Cause.** `keepsRounded` looks only at integers. `Update` relies on it too.

**Fix.** It looks at every number. It also compares whole numbers, so that a rounded 0.5 does not stop a write of 10.5.

**Test.** `TestUpdateDocCopiesNoRoundedFraction` and `TestUpdateDoesNotWriteBackWhatDecodingHasChanged`.

**Cost.** `Update` refuses a value that has a fraction with more digits than its field holds, where 2.0 stored it rounded.
