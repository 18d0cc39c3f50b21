# App3b: Go's UpdateDoc stores a copied fraction rounded

2027-01-09. Open. Found by the model that fixed [App3](bug-app3-a-copied-integer-was-rounded.md), as a case that its fix leaves.

**How it showed.** In a test. The number 0.12345678901234567890123 was read into an `any`, and copied to another field. It was stored as 0.12345678901234568, with no error (G57).

**Cause.** `keepsRounded` looks only at integers. `Update` relies on it too.

**To avoid it.** In Go, declare a field that may hold over 15 digits as `json.Number`.

**Test.** `TestUpdateDocCopiesNoRoundedFraction` is expected to fail.
