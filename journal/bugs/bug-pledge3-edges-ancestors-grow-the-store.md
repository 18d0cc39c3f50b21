# Pledge3: While a member is away, a record grows with each start of an edge that writes it

2027-01-10. Open. Found by an independent tester, a model, that was checking the promises. Release 2.0 has it too.

**How it shows.** An edge replaced 1,000 values of 200 bytes once in each of 30 starts. A fresh copy of the store was then four times its size, and seven times with values of 100 bytes. D57 allows 1.6. No answer was wrong.

**Cause.** It was read, and not traced. An edge's version lists up to 64 ancestors of some 12 bytes, one for each stream, until its record is settled. No edited record is settled during an absence. The test behind D57 has no edge.

**Not chosen.** The list is what keeps a replaced value from showing when an edge's write is lost (W28), so a shorter one trades room for wrong answers. No other cure was tried.

**Test.** This bug's scene is expected to fail.
