# Tally2: A tablet's remake did nothing while it followed its second parent

2027-01-10. Fixed. Found by `TestATabletRepeatsNoWriteOnceItsReceiptsAreGivenUp`, which failed about once in 25 plays.

**How it showed.** `unblock({remake: true})` returned, and the save stayed in doubt.

**Cause.** It pushed to the first parent in the list, and dropped the answer. A home passes over missing operations only for a push that comes through the view's parent. The test's tablet now and then followed the second, so the answer was "operation 1 comes first".

**Fix.** The push goes to the view's parent first. It is repeated while the home waits for another reason than doubt, and after 30 s that reason is thrown.

**Test.** `TestATabletRemakesAWriteWhileItFollowsItsSecondParent`. No test reaches the 30 s.

**Cost.** None.
