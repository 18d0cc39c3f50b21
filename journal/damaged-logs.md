# Damage to the log costs one block

2027-01-05. In force, but own edits now have [two copies](two-copies-of-own-edits.md).

**The problem.** Recovery stopped at the first unreadable sector, and then deleted the log: a cut-off depot lost 690 of 1,000 edits for one sector.
And a flipped bit in the last block looked like a write that a crash had torn, so an acknowledged write was dropped in silence, even after a clean stop.

**The decision** (`bdaf337`).

- **A reader steps over damage** to the next good block. If the store holds the lost entries, the member goes on.
- **A checksum covers the block's place** and a random number in the file's name, so a lost or misdirected write reads as damage and not as an older block.
- **A witness file says how far the log was synced.** Each block says that of those before it, but nothing follows the last.
- **A damaged file is kept** until the clock covers every edit that it may have held, and the member says `log_unreadable` meanwhile.

The witness is written after each sync, and is itself synced only when the log is quiet. Syncing it each time would cost every write a second sync.
It outlives a killed process at once. After a power cut it may say too little, so beyond it a block counts as torn only if part of it is missing or reads as zeros.

**What went wrong.** An index that reached the disk before the blocks that it described made a torn tail look like damage (`b924a67`).

On real processes, with one bit flipped in the last of three offline writes, the first two now reach every member and the third is reported, after SIGTERM and after SIGKILL.
