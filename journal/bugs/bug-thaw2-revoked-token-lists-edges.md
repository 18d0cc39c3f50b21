# Thaw2: A member with an old disk listed its edges for a revoked token

2027-01-09. Fixed. Found by a model that tried every call for [Resumed7](bug-resumed7-restored-member-takes-a-revoked-token.md).

**How it showed.** In a test. A member that had lost its disk, and had no link, answered `GET /v1/edges` with 200 for a revoked token (D49). After a restore that list has the backup's edges, and their prefixes.

**Cause.** The list is read from the records, but does not wait for them as other reads do.

**Fix.** It follows the rule for admin calls, from [Gate2](bug-gate2-revoked-token-ends-a-wait.md).

**Test.** `TestARevokedTokenCannotEndTheWaitOfADiskThatHasForgottenIt`.

**Cost.** At such a member, `depot edge list` needs the cluster's folder.
