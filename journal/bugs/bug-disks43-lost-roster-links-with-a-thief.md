# Disks43: a member that has lost its roster links with a removed certificate

2027-01-05. Fixed, on 2027-01-08: the store's manifest has the roster's digest, and a `roster.json` that differs counts as missing. The rest of this entry is from before that. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** A member had [lost its roster](bug-disks9-every-copy-of-the-roster.md), `roster.json` was damaged too, and its log had dropped a forced removal. The removed machine called, and did not know that it was removed.
It got a link, on which logged edits could go both ways, and it could ask for ranges of records, until a true member had repaired the roster.

**Cause.** The member looked only in its roster for what tells that caller from a true member. But its clock still covers the removal, and the removed machine's does not.

**What is fixed,** since 2027-01-06. Every fact that the member has lost came by an edit that its log lacks. So if `roster.json` is damaged or missing, it links only with a peer that has all those edits, as their meeting shows, and serves ranges only to those that it has a link with.
Such a peer would know of its own removal, and fall silent. Nothing new is sent.

A thief who changes the program can claim any clock, and give an old roster. He can do that to an empty or restored disk too, as [the guide](../../docs/deploy.md#security) says: a disk that does not hold the removal has nothing to check him against.

**What is left, and what was tried.** A `roster.json` that can be read is believed, though it is old if release 1.0 has run since, or its writes have failed. The first fix kept to the rule whatever that file said.
A schedule of rotting wide records (seed 15) then left a member refusing its only peer for good, where it had mended itself before. That was in part [Holes12](bug-holes12-pass-over-an-empty-window.md), but a true member can lack an edit that the log lacks too,
and nothing tells it from one that was removed by that edit. To need an operator whenever the store's copies are lost was judged worse than what is left. `TestAMemberWhoseRosterFileIsOldDoesNotLinkWithOneThatWasRemovedByForce` is expected to fail.

**Tests.** `TestAMemberThatHasOnlyItsRosterFileLinksWithOneThatIsBehind`, `TestAMemberThatHasLostItsRosterDoesNotLinkWithOneThatWasRemovedByForce`, `TestAMemberThatHasLostItsRosterSendsNoRangeToOneThatWasRemovedByForce` and `TestAMemberThatHasLostItsRosterLinksWithOneThatIsBehindOnceItIsToldTo`.

**Cost.** If `roster.json` is lost too, and the only true members in reach lack some of those edits, the member has no link until one that has them is back, or it is started with `--accept-stale-data`. The file is now written for an empty roster too.
