# Take a fresh origin at any sign of a resumed memory snapshot

2027-01-04. Replaced by [gaps](gaps-in-time.md).

In this entry, *news* is a control message.

**The problem.** R1 draws an origin at each start. A machine that goes back to a snapshot of its memory does not start, so it gives its next dots
to new edits. Peers dropped those as duplicates, and equal clocks then hid unequal data for good. A QEMU guest that was reverted while cut off showed it.

Nothing inside the snapshot can know, so this cannot be prevented. It is made rare by signs (R1), and [mended](rename-forked-branches.md) when they come too late (R15).

## Signs

| sign | when it comes |
| --- | --- |
| the wall clock has jumped by a second against the monotonic one | at the next write, once the guest's clock has been set. SIGSTOP moves both, and is no sign |
| a peer's clock is ahead on the present origin | with the first news on a link. It is proof, so it is logged as an error, and the member catches up before it answers |
| a session or a context is ahead of this run | with that request |

| option | why not |
| --- | --- |
| stop, or reopen the replica | a clock that was merely stepped would cost requests and links |
| begin a new run, with its own sessions | needs a flush of the store while every write waits |
| an origin for each hour, or each write | every clock grows, and the first still has a gap |
| the hypervisor's generation ID | the right signal, but Linux offers it only as a udev event, on some hypervisors |
| **change only the origin of the next edit** | chosen: one atomic store. Sessions go on naming the run |

The write already read the time, and a Go time holds both clocks, so the check is a few subtractions: 8 ns, timed alone. A false alarm costs one entry in every clock.
So that a clock which flaps cannot add them without end, a run heeds 16 jumps and one more each hour.

Own edits used to be held back for their sync by origin. They are now held by member, or a renewal would have let the last ones out early (R5).

**What the signs left,** until forks were mended: writes between the resume and the first sign, and a clone whose clock never jumps. Fake time has one clock, so the story adds the jump through an option, and
makes up the forgotten write; no real snapshot was tried at first. Of its three signs, the peer's passed before the change too, by way of a state delta.
