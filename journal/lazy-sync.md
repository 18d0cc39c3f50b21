# Sync other members' edits only when something waits for them

2027-01-04. In force.

In this entry, `deep` was a benchmark of one member with 40 million records, fed by two writers.

**The problem.** A member syncs its own edits before it acknowledges or sends them. Other members' edits are already
on their author's disk, so R5 asks only that they be synced here before they are shown or reported. They can be
synced as they arrive, or when something waits for them.

- **Eagerly** (`0671ab2`, removed by the next commit): a link syncs the log after each frame that brings anything.
  Relaying does not wait for that, so this is the cheapest eager form.
- **Lazily:** the log is synced for a local write, for a read or a watch that meets an unsynced edit, and once a round
  for the report.

`depot-lab bench deep --records 200000 --rate 6000 --warmup 2s --duration 10s --sample 20`. The measured member has
one core, and makes 10 edits a second. Each pair ran side by side, on 8 cores each of a shared machine with 23 to 26
of its 32 busy.

| for each edit | eagerly | lazily |
| --- | --- | --- |
| CPU | 33.3, 32.8, 32.0 µs | 25.9, 20.5, 17.6 µs |
| written to disk | 237, 217, 221 bytes | 140, 100, 94 bytes |

**The first pair is the fair one.** In the other two, the lazy run's *writers* were starved, with a median save of
4 s against 70 ms. Their edits may have come in larger frames, which flatters it. The machine was too disturbed for any
latency figure to mean anything.

**We sync lazily.** It saved a fifth of the CPU and two fifths of the disk writes, since each sync rewrites a part-filled
page. The price is that a read of a record which changed a moment ago waits for one sync, and that a power cut can lose
up to a round of relayed edits, which nobody had been shown and which repair brings again.

The gain shrinks as a member gets busier with its own clients, who force syncs anyway. So does a watch on a busy prefix.
