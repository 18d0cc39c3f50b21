# K8: A revocation never reached a member whose disk was full

2027-01-05. Fixed. Found by an independent review of the known defects and failing seeds in release 1.0.

**How it showed.** After 300 rounds with its links up, a full member still served a revoked token. A stolen token that may write can fill every disk itself.

**Cause.** Revocations travelled only as edits, and a full member takes none, and relays none.

**Fix.** While either end of a link is taking no edits, the IDs also go in a frame of their own. They are [kept](bug-tokens1-restart-forgets-revocation.md) and passed on, and are sent again on each new link.

**Test.** `TestARevocationReachesAFullMemberAndThoseBehindIt`.

**Cost.** The frame needs format 2. Such a link carries the whole list once.
