# Yard4: No parent stood in for a home whose disk hung

2027-01-09. Fixed. Found by a new independent tester, a model, that was trying to break this round's fixes in the area of edges.

**How it showed.** The edge had moved to a sound parent, but its write stayed, with "no parent is answering" (B2).

**Cause.** The parent first asked the home, for 50 seconds. The edge ends a call after 45, so the stand-in always began too late.

**Fix.** A member asks for 40 seconds at most, and never past the home's minute. After that it gives the home five seconds for each push.

**Test.** `TestAParentStandsInForEveryWriteHoweverItsHomeHasFailed`.

**Cost.** An edge that can still reach its hung home spends two silent pulls there first. In one run it moved after about 100 seconds, and the write left 169 seconds later.
Each push for a hung home takes five seconds. A home that is back, but slower than that, is still stood in for.

**What failed.** Not to ask at all after the minute would be faster, but nothing would then notice the home's return. It was not built.
