# Disks43: a member that has lost its roster links with a removed certificate

2027-01-05. Fixed.

**How it showed.** A member had [lost its roster](bug-disks9-every-copy-of-the-roster.md), `roster.json` was damaged too, and its log had dropped a forced removal. The removed machine called, and did not know that it was removed.
It got a link, on which logged edits could go both ways, and it could ask for ranges of records, until a true member had repaired the roster.

**Cause.** The member looked only in its roster for what tells that caller from a true member. But its clock still covers the removal, and the removed machine's does not.

**Fix.** Every fact that the member has lost came by an edit that its log lacks. So it links only with a peer that has all those edits, as their meeting shows, and serves ranges only to those that it has a link with.
Such a peer would know of its own removal, and fall silent. Nothing new is sent.

A thief who changes the program can claim any clock, and give an old roster. He can do that to an empty or restored disk too, as [the guide](../docs/security.md) says: a disk that does not hold the removal has nothing to check him against.

**Tests.** `TestAMemberThatHasLostItsRosterDoesNotLinkWithOneThatWasRemovedByForce`, `TestAMemberThatHasLostItsRosterSendsNoRangeToOneThatWasRemovedByForce` and `TestAMemberThatHasLostItsRosterLinksWithOneThatIsBehindOnceItIsToldTo`.

**Cost.** If the only true members in reach lack some of those edits, no writes pass until one that has them is back, or the member is started with `--accept-stale-data`. Those members needed a state delta from it, which waited for the same.
