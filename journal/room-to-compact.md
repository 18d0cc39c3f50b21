# Room to compact

2027-01-09. In force.

## The problem

A compaction frees its input only at its end, so it needs room for all that is live in its partition. [The reserve](one-reserve.md) did not cover that. A member with 14 MB live on a disk of 60 MB stayed full for good
([Store7](bugs/bug-store7-member-full-of-garbage.md)), and so did an edge ([Late2](bugs/bug-late2-edge-full-of-garbage.md)). By reading, a large store has the same fault: a sixteenth of it passes the reserve of 256 MiB at 4 GiB.

## The options

The first three were argued, and not built.

- **Install a compaction piece by piece.** An input file is freed only when its last key has been passed. Flushes span their whole partition, so nothing comes back before the end.
- **Punch holes in the inputs.** Checkpoints and backups are links to the same files.
- **Merge only the newest tables.** In Store7 each of those holds every live key, so two of them need as much room as all.
- **Never get there.** This was chosen, since it changes no compaction and no file.

## The rule

- The reserve grows to cover the files of the largest partition that has changed. One that already does not fit is left out, or a store that an earlier release filled would refuse writes for good.
- While the disk is full, every such partition is due. Once it is rewritten it needs no reserve, so the refusal ends by itself.
- A partition and a flushed table are cut to a 32nd of the disk. That matters only on a disk of under 32 memtables, and keeps the reserve small there.

Another program can still take the reserve. The member then needs room, as before.
