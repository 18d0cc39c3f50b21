# Transfers5: A needed bridge was closed, and not made again for many rounds

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** A hub that had to do the calling had 39 depots, and nothing failed. A write still took 30 rounds to reach them all, since some always had no link.

**Cause.** A bridge is closed after 60 rounds, to see whether there is another way. Its peer was put first in the search. But the search could take it in the same round, while it still had its link, and pass over it. Or it did not run for 16 rounds.

**Fix.** For ten rounds after such a close, the peer is dialled whenever there is no route to it. That write now takes 2 rounds.

**Test.** `TestABridgeThatIsClosedForItsAgeIsMadeAgainAtOnceIfItWasNeeded`. It cost nothing.
