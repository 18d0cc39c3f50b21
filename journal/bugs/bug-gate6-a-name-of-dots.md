# Gate6: A person named with dots could not be blocked

2027-01-09. Fixed. Suspected by an independent tester, a model, and reproduced in a test.

**How it showed.** The names `.` and `..` could sign on, and `depot issuer block` refused them.

**Cause.** They cannot stand in a path.

**Fix.** They cannot sign on either.

**Test.** `TestNobodySignsOnUnderANameThatCannotBeBlocked`.
