# Salvage1: The list of a fork has values from before it that have since been deleted

2027-01-08. Fixed.

Found by [the review of the new core](../review-of-the-new-core.md).

**How it shows.** Crewe is away. York writes a wagon, a snapshot is taken, and York later forks. Leeds deletes the wagon. The salvage of York's folder lists the wagon with its old value,
beside the second life's writes and under the same note. An operator who imports the list unread brings the wagon back.

**Cause.** Suspect dots begin at the folder's watermark, and not where the lives parted. While a member is away the watermark stands still, so all that the machine wrote since then is suspect.
A suspect version that the cluster lacks may be the second life's, or may have been replaced.

**The fix.** The folder has a hash of each own batch, and so do the machine's two neighbours. A salvage searches those for the place where the lives parted, 32 hashes a call, and suspect dots begin there.

- It believes only a peer that confirms its own head of the origin. Another may hold the second life.
- It stops at the first gap in the folder's hashes, since a state delta may have moved the folder to another branch there.

| option | why not |
| --- | --- |
| compare only with the member that salvages | That has usually just been refilled, and has no hashes |
| leave out what the cluster covers and lacks | That drops the second life's writes, which is worse |

**What no design can tell.** If no member in reach has the hashes, a value that the cluster deleted and a write of the second life are alike: the cluster covers the dot, and lacks the value.
Such a line says `"may_be_deleted": true`, and `depot import` rejects it until the operator removes that.

**A false report had the same cause.** A salvage named a member as forked though no machine had been resumed. The folder was an old image, and the refilled member could not judge its last edit. It now asks its peers about that too.

**Tests.** `TestTheListOfAForkHasNoValueFromBeforeItThatTheClusterHasDeleted`, `TestAListSaysWhatMayBeDeletedIfNoMemberHasTheHashesOfAFork`, `TestALineThatMayBeDeletedIsRejected` and `TestASalvageOfAnOldImageAtARefilledMemberFindsNoFork`.

**Cost.** A few calls for each origin in doubt. Each waits up to ten rounds for a peer that is silent.
