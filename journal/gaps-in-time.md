# End the origin at any gap in time

2027-01-08. In force. It replaces the watch on the wall clock of [an earlier entry](memory-snapshots.md).

## The problem

Release 1.1 looked for a jump of the wall clock against the monotonic one. Under QEMU's defaults there is none, and four lives of one snapshot gave four writes the same dot.

| resumed by | monotonic clock | wall clock | hardware clock | the kernel's random bytes |
| --- | --- | --- | --- | --- |
| `loadvm` | jumps | jumps alike | jumps alike | differ |
| a new QEMU | goes on | goes on | jumps | are the same in each life |
| a new QEMU, with `-rtc clock=vm` | goes on | goes on | goes on | are the same in each life |

## The decision

The member reads every clock four times a second, and a step of two seconds in any ends the origin. Since the random bytes may repeat, the clocks are mixed into each new origin. Nothing limits how often that happens, since origins are retired.

A pause looks the same, so a gap must be cheap. It fails the writes in flight, which each life would otherwise make under an origin of its own, and the next write draws an origin. Links and watches stay.

The hardware clock takes a system call and some port reads, so a write reads only the other two, as it arrives, before it is given its dots and after it is sealed. The log's writer reads them all before it writes.
If only the hardware shows a gap there, the batch may have been sealed after the resume. It is discarded, and the replica is opened again.

The first version did that after any gap (commit "node: end an origin at a gap in time, and hand over unopenable logs"). A busy member nearly always has an unwritten batch, so each pause would have cost it a start.
But a batch that was sealed before a visible gap is the same in every life, and can be written.

## Evidence

`depot-lab resume` runs a real member in a QEMU 7.2 guest. Five lives of one snapshot, two by `loadvm` and two by a new QEMU, used five dots, and both members ended with every write.
With `-rtc clock=vm` two lives used one dot, the member said `dots_used_twice`, and a salvage and an import brought both writes back.

That QEMU has no VMClock device, so its marker has been tested only against a file. What the hardware clock costs a sync has not been measured: this machine has none, and the guest's is emulated.

## The design in detail

This is how it stood on 2027-01-08, shortly before release 2.0.

A member reads the monotonic, wall and hardware clocks, and the hypervisor's VMClock marker, every 250 ms and before it writes own edits to the log. A step of two seconds, or a changed marker, is a *gap*: the machine was paused, or resumed from a snapshot.
The writes in flight are answered `outcome_unknown`, and the next draws a new origin. Links and watches stay.
If only the hardware shows the gap, an edit that is applied and not yet written may have another life's dot. The member then discards it, and opens its replica again.

It reads `/sys/class/rtc/rtc0/since_epoch` and `/dev/vmclock0` if it may, and does without them otherwise. A resume that no clock shows is found [by hashes](../docs/protocol.md#a-dot-that-is-used-twice).
