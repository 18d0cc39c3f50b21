# Audit5: A site that is booted from an old image answers while it is cut off

2027-01-09. Open. Found by an independent tester, a model, that checked a record against every promise.

**How it showed.** A member and an edge each showed a value that they had replaced (B17, B7, D33). W10 and W26 admit this.

**Why no fix is possible.** Take two histories of York, whose link is down from Tuesday on.

1. On Monday it shows "fit to run", and loses power. It is switched on again on Wednesday.
2. On Monday it shows "fit to run", and an image is taken. It goes on, and shows "stopped". On Wednesday it is booted from the image.

A client with no session then reads that record. All that York can read is the same in both: every byte and inode of every disk in the image, its clocks, the request, and the silence of its peers. So it gives the same answer in both, or the same odds of each answer.
In the first it must answer, and with "fit to run": a sound member that restarts while cut off serves (B13, D32). In the second it must not (B17). No program does both.
The argument needs nothing of the format, so the new level changes nothing. It holds for an edge with "parents" in place of "peers".

Any cure must therefore deny one of its premises. These are all that we know of.

| premise to deny | how | why not |
| --- | --- | --- |
| A sound restart serves | Refuse reads after any start until a peer has been heard | Every power cut during an outage then stops the depot until its link returns, which is hours. A write needs a read for its context. That is the main job |
| The same | Refuse only if the clock says that it was down for long | A depot that was off for a day stops likewise, and an image of a minute ago still answers |
| The client has no session | Have the client keep one | This is built. A client that was shown "stopped" gets `syncing`, and the member then refuses everybody (D13). The three clients keep sessions |
| The image has every disk | Count the starts outside the data folder | This is built, as the `served-*` note. It finds a folder or a volume that goes back alone, and not an image that has the note too. A note on yet another disk only moves that line |
| The machine has no other memory | A counter in a TPM or in the firmware, or the drive's own count of writes | A hypervisor's image has its virtual TPM and firmware too. On real hardware it would work, but a member would need a device that its unit does not grant, and a write to it for each edit, or it would miss the latest. It is not built |
| The peers are silent | Ask an edge or a tablet on the local network | Those hold sessions, so that is the third row |

So the answer stays wrong for a client that has never seen the later value, at a site that is cut off. That client could as well have read a stale value at a sound site across the same cut (W21).
A member's answer has `Depot-Behind` (D16), and it stops answering at its first link.

**A second reader,** a model that did not write this, found the argument sound, and no other premise to deny.

**Test.** This bug's scene in `TestEachOpenBugStillShows`.
