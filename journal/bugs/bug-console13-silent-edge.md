# Console13: A silent edge stood beside "Nothing is wrong."

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of the console.

**How it showed.** An edge's link was cut, and the Network page named no trouble.

**Cause.** Health showed only the member's conditions.

**Fix.** It also names silent edges, with what to do.

**Test.** A new check in `TestOfThousandsOfEdgesTheMostUrgentAreListed`, which was not run on the old code.

**Cost.** None.
