# App1: Go's UpdateDoc did not save false, 0 or an empty string

2027-01-09. Fixed. Found by an independent tester, a model, while testing the clients and connectors in the round of fixes after release 2.0.

**How it showed.** A failed examination set `Fit = false` on a wagon that had no such field, or had it in conflict. The update succeeded, and left no verdict.

**Cause.** The update compares the value before and after the function, and a missing field reads as zero. Go cannot show an assignment.

**Fix.** `checkZeros` refuses an update that leaves a plain field at zero where the document has no value. The error says to use a pointer, or `omitempty`. A `Counter` and a `time.Time` are never in doubt.

**Test.** `TestUpdateDocSavesAZeroOrRefuses`.

**Cost.** This breaks programs whose types have such fields, until they are changed. Tagging them `omitempty` is enough if zero means none. The value is encoded once more.

**Rejected.** Sending those zeros would store verdicts that nobody gave, and conflict with other crews' first values. Calling the function a second time, with other values in those fields, would show it data that does not exist.
