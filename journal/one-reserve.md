# One reserve, and two classes of work

2027-01-09. In force.

## The problem

A member that its own garbage had filled stayed full. Each piece of background work asked for itself whether the disk was full, and stopped, including the work that would have freed the room:
[Disk6](bugs/bug-disk6-full-member-keeps-its-log.md), [View8](bugs/bug-view8-index-holds-a-full-log.md), [Disk5](bugs/bug-disk5-refused-batch-keeps-its-claim.md) and [Known15](bugs/bug-known15-compaction-holds-the-reserve.md).

## The rule

`disk.RoomFor` says how much of the disk work of each class may use.

- Work that **adds** data stops at the reserve. That is an eighth of the disk, up to 256 MiB, and grows to cover what the log and the store still hold in memory.
- Work that **frees** room may use the reserve. For it, a full disk is the sign to begin.
- A compaction, or a flush of over 1 MiB, that runs out of room gives back its tables before it waits.

Flushes of up to 1 MiB, manifests and a repair's draft still wait in place.

## What was tried

`TestAMemberThatItsOwnGarbageHasFilledWritesAgain` draws 24 small disks, memories and loads. Each row adds to those above it.

| change | cases that stayed full |
|---|---|
| Flush and checkpoint on a full disk, and reserve room for the flush | 19 |
| Let the log roll without the 1 MiB that it sets aside in advance. It cannot drop its last file until it has rolled | 6 |
| Withdraw a promise that only one of the log's streams had made. This was a wrong guess at those six, but is needed for large batches | 6 |
| Admit peers' edits by their size, and stay full until a refused frame fits | 4 |
| Count the log's entries that are still in memory. A catch-up appends up to 4 MiB before the free space moves | one, in a sixth of its runs |
| Withdraw, once entries are written, what was promised for them and not used. The own stream is promised room for peers' edits too | 0 |

Removing the two guards alone passes the reproductions of Disk6 and View8, but not this test.

Beginning only a compaction whose input fits was rejected: a partition that is nearly all garbage has a large input and a small output, and is the one that a full disk most needs to rewrite. Only an attempt tells.
