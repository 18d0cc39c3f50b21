# App3: Go's UpdateDoc stored a copied integer rounded

2027-01-09. Fixed. Found by an independent tester, a model, while testing the clients and connectors in the round of fixes after release 2.0.

**How it showed.** A 19-digit number, read into an `any` and copied to another field, lost its last digits.

**Cause.** Only a value that had left its place was checked.

**Fix.** The patch goes through `keepsRounded`, as `Update`'s value does.

**Test.** `TestUpdateDocCopiesNoRoundedInteger`.

**Cost.** That refusal.

**Fixed later.** [App3b](bug-app3b-a-copied-fraction-is-rounded.md).
