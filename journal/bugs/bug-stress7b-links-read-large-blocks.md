# Stress7b: Large batches can still take a small member past twice its memory

2027-01-09. Open. It is what remains of [Stress7](bug-stress7-large-batches-from-peers.md), and was found by repeating that tester's run.

**How it shows.** Seven peers send batches of 8 MB to a member with `--memory 128MiB`, while twenty clients read its feed. On a crowded machine about one run in fifteen passes 256 MiB (D22).

A check of the promises also saw 266 MiB once, when 300 clients each put 900 kB. Five more runs peaked at 174 to 250 MiB, against 192 to 230 with release 2.0. That case was not traced.

**Cause.** Every link reads its own copy of each large block of the log, and no budget counts those. Profiles also show 40 to 57 MiB of memtables, 33 MiB of the feed's copies, and 25 to 45 MiB of frames that are being decoded. The collector's limit is 1.5 times the sum.

**Tried, and not kept.** Each row is of real processes, with the member on one core. The machine's load was about 50 on 32 cores.

| change | runs | median peak, MiB | worst, MiB |
| --- | --- | --- | --- |
| none | 16 | 228 | 260 |
| cursors take turns at a large block, and share it by a weak pointer | 7 | 224 | 260 |
| that, and a page of the feed borrows a large batch's values | 18 | 212 | 331 |
| sharing, and a live lane passes over other members' large blocks unread | 9 | 230 | 257 |
| all three | 9 | 211 | 262 |

Sharing alone fails since links drift apart: one profile had nine different blocks. None of these lowered the worst run. A cure probably needs one budget for the memtables, the frames and the feed.

**Test.** `TestCursorsShareALargeBlock` is expected to fail. It shows only the copies.
