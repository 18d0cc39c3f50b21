# Gate9: One page of the feed could read the whole log

2027-01-09. Fixed. Suspected by an independent tester, a model, and reproduced in a test.

**How it showed.** A reader with a narrow prefix went through any amount of other keys' large values in one call.

**Cause.** A page was bounded by its count of entries, and by the bytes that it kept, but not by those that it passed.

**Fix.** It ends after 32 MiB of the log, and says that there is more.

**Test.** `TestAPageGoesThroughABoundedStretchOfUnwantedEdits`.
