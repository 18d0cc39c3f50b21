# Kiosk13: A tablet's two streams waited for each other after their home lost its disk

2027-01-10. Fixed. Found by an independent tester, a model, in a random load.

**How it showed.** A linked tablet sent none of its saves, and gave no reason, until the page was reloaded (D64, D67).

**Cause.** A stream remembered what its next save waited for. When its receipt went back, an earlier save was next, but it went on waiting. The other stream waited for that earlier save.

**Fix.** It forgets the wait whenever another save becomes its next.

**Test.** `TestATabletsStreamsDoNotWaitForEachOtherAfterTheirHomeLosesItsDisk`.

**Cost.** None.
