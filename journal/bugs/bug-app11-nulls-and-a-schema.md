# App11: One bad row made import reject good rows with empty numbers

2027-01-09. Fixed. Found by an independent tester, a model, while testing the clients and connectors in the round of fixes after release 2.0.

**How it showed.** Half of a sheet was rejected for "got null, want number".

**Cause.** Lines kept their nulls, which a patch drops and a validation does not.

**Fix.** Nulls are taken out when a line is parsed.

**Test.** `TestASchemaIsNotAskedAboutNulls`.

**Cost.** A line with nulls is parsed once more.
