# Gate4: Two members could have one address

2027-01-09. Fixed. Suspected by an independent tester, a model, and reproduced in a test.

**How it showed.** `york:07401` was accepted beside `york:7401`.

**Cause.** Addresses were compared as text.

**Fix.** Ports and IP addresses are compared by value.

**Test.** `TestAnAddressIsTakenHoweverItIsSpelled`.
