# Signal8: A revoked token could end an old disk's wait once that had any link

2027-01-09. Fixed. Found by an independent tester, a model, that was trying to break the fix of [Gate2](bug-gate2-revoked-token-ends-a-wait.md).

**How it showed.** A restored member took a revoked admin token's excuse between its first link and the arrival of the revocations. It did so without end if it had met only another restored member (D49).

**Cause.** Any link ended the doubt of listed tokens.

**Fix.** The doubt lasts until the member has all that some ready member has reported. No excuse can end its wait before then in any case.

**Test.** `TestARestoredMemberDoubtsItsTokensUntilAWholeOneHasVouched`.

**Cost.** While such a member copies, or meets only others that wait, admin calls need the cluster's folder. So do they for a moment after each restart during its wait.
