# Access10: A numeric claim filled a grant

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of access.

**How it showed.** The claim `"depot": 7` opened `stock/7/`, though the guide says that only strings do.

**Cause.** Numbers were kept as their text.

**Fix.** Only strings are kept, which is the safer rule.

**Test.** `TestATokenGivesOnlyRolesAndClaims`.

**Cost.** A provider that sends such a claim as a number must send a string.
