# Forks4: Past the trails, only its author finds a fork

2027-01-05. Replaced by [finding forks](../forks.md). Found while Forks1 was being fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it shows.** A resumed machine's new writes reach a member that was cut off from its first life. That member meets the others before the machine does, or the machine is gone. If their trails no longer have the digest, it takes a state delta across the fork.
It then shows writes that no other does, under equal clocks, or drops them. `depot verify` finds the difference.

The machine could miss it too, if it lost its store, and its first life had retired the origin after exactly as many edits as the second made. That is fixed, [unless release 1.0 retired the origin](bug-forks16-no-digest-after-retirement.md): the trails keep a retired origin's last digest for good, in about 50 bytes,
and state deltas and searches carry it. `TestRecoveryKeepsASecondLifeThatIsJustAsLongAsARetiredFirst` and `TestAnImageOfAStoppedMemberBringsNothingBackThoughItsOriginHasBeenRetired` show it.

**Cause.** [Keeping what nobody can compare](bug-forks1-trail-out-of-reach.md) needs a reason to doubt, and only an author has one: nobody else should ever hold more of its edits than it does.
A member that is behind on another's edits looks the same as every depot that returns from an outage of some hours.

**Why no design can end it.** The returning member's last edit of that origin is either one that the others had and have replaced, or one that they never had. Only the hash that they once had under that dot can say which, and a bounded disk forgets it.
Renaming in doubt would bring back replaced values of 600 origins at every long outage.

**What has made it rarer.** In format 2 a member keeps the trails of all that is not stable, for up to a day at full load, and those of its neighbours for a week. A member that lacks the first life keeps that from being stable until it expires.
`TestAForkIsFoundWithoutItsAuthorWhileItsHolderHoldsTrimmingBack` shows it. That takes up to 20 GB while a depot is away, and a seek for each 11 minutes of it in every lookup. It yields to a disk that is short of room.
Seed 930 of `TestSchedulesOfTroubledReverts` still meets the bug, where a flipped bit takes the trails of the first life's only holder. Seed 4472, where replicas differed after such a flip and a recovery, was [Forks12](bug-forks12-removal-that-no-trail-can-judge.md).

**What was weighed and not built:**

| option | why not |
| --- | --- |
| compare the hashes of the versions that the sender still holds | a pass over its whole store before each such state delta, which must cost the gap and not the store. It finds nothing once those have been replaced |
| keep every thousandth digest for good | the usual second life falls between two |

`TestAForkPastTheTrailsIsFoundWithoutItsAuthor` shows what is left, and is expected to fail.
