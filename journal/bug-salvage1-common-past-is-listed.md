# Salvage1: The list of a fork has values from before it that have since been deleted

2027-01-08. Open.

Found by [the review of the new core](review-of-the-new-core.md).

**How it shows.** Crewe is away. York writes a wagon, a snapshot is taken, and York later forks. Leeds deletes the wagon. The salvage of York's folder lists the wagon with its old value,
beside the second life's writes and under the same note. An operator who imports the list unread brings the wagon back.

**Cause.** Suspect dots begin at the folder's watermark, and not where the lives parted. While a member is away the watermark stands still, so all that the machine wrote since then is suspect.
A suspect version that the cluster lacks may be the second life's, or may have been replaced.

**Why it stays.** The folder has a hash of each own batch, and so do the machine's two neighbours. So the place of the fork could be found exactly.

| option | why not yet |
| --- | --- |
| compare the folder's hashes with those of the member that salvages | that is usually the member which has just been refilled, and has none |
| ask a peer that keeps them, by a search over the link | the right fix. It needs a new kind of call, and must stop at a gap that a state delta has left on either side |
| leave out what the cluster covers and lacks | that drops the second life's writes, which is worse |

The runbook tells the operator to expect such lines.

**Tests.** `TestTheListOfAForkHasNoValueFromBeforeItThatTheClusterHasDeleted` is expected to fail.

**Cost.** None, since nothing was changed.
