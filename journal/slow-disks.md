# Do not take a slow disk for a slow line

2027-01-10. In force.

## The problem

With 200 ms added to each sync, a save took three syncs, a read of a record that had just changed took two, and bulk fell to 1,000 edits a second.

## Bulk

[The window](crews-first.md#the-line) counted a batch as gone only once the links had sent all that was in the log when it was answered. Others' saves were there by then, and could not leave until the next sync. So every batch seemed late, and the window shrank to one.
It now waits only for what was synced by then.

| one run, batches of 500, beside 100 saves a second | edits a second | the most that so many writers could make |
| --- | --- | --- |
| 8 writers, before | 1,000 | 10,000 |
| 8 writers | 9,000 | 10,000 |
| 32 writers | 25,000 | 40,000 |

A writer's batch waits for the sync in progress and then for its own. So the target of 20,000 is met with 32 writers, and not with 8.

## Saves and reads: not cured

While a peer made 5,000 edits a second, a save's median was 634 ms and such a read's 468, where the targets are 320 and 200. With no peer's edits a save took 323 ms.

The cause is [the order between the log's two streams](bugs/bug-twins1-cut-of-an-acknowledged-edit.md). If another member's unsynced edit comes first, the window is synced before the own stream is written. A group then takes two syncs, and a save waits for half of one group and all of the next.
At full load nearly every save pays that, on any disk. These ways round it were argued, and none was built. [A sidecar](sidecar-on-a-slow-disk.md) has since cured it.

| | a save, in syncs | why not |
| --- | --- | --- |
| Sync one group's own stream beside the next group's window | 2.5 | It gains little, and makes more syncs on a quick disk. |
| Begin a sync while another is in progress | 2 | It gains only where a disk's delay is not a queue. |
| Hold peers' edits back during a sync | 1.6 to 2.3 | They would be relayed a sync later, and applied in bursts. |
| Copy peers' unsynced edits into the own stream | 1.5 | A busy member would write its whole log twice. |
| Sync both at once if the edit depends on no unsynced one | 1.5 | See below. |

The last is the one to build. An edit nearly always follows a read, which has waited for its key's edits to be synced. Such an entry would carry a flag, at a new disk number. A start that finds it beyond a gap would fill the gap with holes that are not damage, and deliver it.
It would record the incarnation as ending before the gap, so that a session from beyond that still shows the disk to be old. That changes a start, a read-only start and the reading of a log that was set aside, and needs the schedules of power cuts run afresh.
