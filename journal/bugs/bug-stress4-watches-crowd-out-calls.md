# Stress4: Watches of one large document got its writer refused

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of stress.

**How it showed.** With 100 watches of a document of 40 kB, some of a lone client's calls got 503.

**Cause.** Each watch took one of the few places in which calls wait for a large record.

**Fix.** Watches queue by themselves first, and so take one place.

**Test.** `TestWatchesOfALargeDocumentLeaveOtherCallsTheirPlaces`.

**Cost.** None.
