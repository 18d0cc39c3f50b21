# Signal10: An edge's 421 listed its prefixes to any token

2027-01-09. Fixed. Found by an independent tester, a model, that was trying to break the fix of [Gate7](bug-gate7-an-edges-prefixes.md).

**How it showed.** A token for `wagon/` asked for a wagon that the edge did not hold, and learned that it held `discipline/j.patel` (D48).

**Cause.** The refusal's text had the whole grant.

**Fix.** It points to the status, which shows a token only what that may read.

**Test.** `TestAnEdgesStatusNamesOnlyThePrefixesThatItsTokenMayRead`.

**Cost.** None.
