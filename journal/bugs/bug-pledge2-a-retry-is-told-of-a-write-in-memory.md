# Pledge2: A retry with another token was told of a write that was only in memory

2027-01-10. Fixed. Found by an independent tester, a model, that was checking the promises. It came with [the sender in a retry's record](../whose-retry.md).

**How it showed.** A disk stalled, and a write was retried with a renewed token that had no name. The retry got 422, "the write has been made", at once. After a kill no member had the write (D31, B1).

**Cause.** That answer went the way of refusals, which wait for the disk only if they tell of a key.

**Fix.** It goes the way of any retry, and waits until the first attempt is synced. An edge already did.

**Cost.** On a stalled disk such a retry gets `outcome_unknown`.

**Test.** `TestAnotherSenderIsToldOfAWriteOnlyOnceItIsOnTheDisk`.
