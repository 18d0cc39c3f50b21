# Gate2: A revoked token could end an old disk's wait

2027-01-09. Fixed. Found by the model that worked on [Resumed7](bug-resumed7-restored-member-takes-a-revoked-token.md).

**How it showed.** A cut-off member lost its disk, or was restored. A revoked admin token then excused its peers, after which the member served that token everything (D49).

**Cause.** A waiting member checked tokens against a list that it knew might be old.

**Fix.** Until its first link, it takes admin calls only with the five-minute token that a command signs from the cluster's folder.
[Signal8](bug-signal8-a-link-ended-the-doubt-of-tokens.md) has since made that last longer.

**Test.** `TestARevokedTokenCannotEndTheWaitOfADiskThatHasForgottenIt`.

**Cost.** An operator who has only a token cannot excuse such a member's peers, and must start it with `--accept-stale-data`.
