# Gate7: An edge's status showed any token its prefixes

2027-01-09. Fixed. Suspected by an independent tester, a model, and reproduced in a test.

**How it showed.** A token for `stock/` learned that the edge held `wagon/`, which `/v1/edges` hides from it.

**Cause.** The status was the same for every token.

**Fix.** It has only the part of the prefixes that the token may read.

**Test.** `TestAnEdgesStatusNamesOnlyThePrefixesThatItsTokenMayRead`.
