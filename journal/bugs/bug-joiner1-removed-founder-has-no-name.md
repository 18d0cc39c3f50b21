# Joiner1: A member whose addition failed halfway has no name for a removed founder

2027-01-09. Fixed. Found by [a recorded run](../check-of-release-2-0.md#three-later-failures), as `wrong-writer`.

**How it showed.** A founder was removed, and a member was added during a power cut of every member. It alone showed that founder's writes as made at `member-2` (D5).

**Cause.** Founders are named only in identities, and a joiner's leaves out the removed ones. [The earlier cure](bug-o11-joiner-and-removed-founders.md) records their names as part of the addition.
But `depot member add` issues the identity first. If the call then fails, the joiner is let in on its certificate and listed by the others, and nobody records those names.
We reproduced that path. The run itself was not repeated, and a lost disk could take the names in the same way.

**Fix.** A removal's record has an optional `who`, with the member's name and address. Whoever knows of the removal therefore knows the name.
Release 1.x ignores the field, so additions still record the names, and now so does the listing of a caller that nobody added.

**Test.** `unadded_joiner.txtar`, in `TestScripts`.

**Cost.** About 60 bytes for each removal.
