# Gate3: A removal, a scrub and a backup ignored their bodies

2027-01-09. Fixed. Suspected by an independent tester, a model, and reproduced in a test.

**How it showed.** A removal with the body `{"force":true}` was not forced, and did not say so.

**Cause.** Those calls never read a body.

**Fix.** They refuse any but an empty object.

**Test.** `TestTheOperatorsCallsRefuseMalformedInput`.
