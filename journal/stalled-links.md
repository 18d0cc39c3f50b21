# Going round a link that stalls

**Problem.** With the slow machines [out of the way](slow-machines.md), most of the tail was edits that took 500 to 1,000 ms while no process had paused.
A probe that sent UDP between 400 pairs of the machines found 17 silences of 0.25 to 2.1 s in four minutes, most on one path alone. An edit crosses 199 of the 1,600
one-way links, so by our estimate about one in a hundred meets such a stall. A cut begins in the same way. A link counted as quiet only after 625 ms and the next look.

| option | |
| --- | --- |
| Change routes sooner | Each change is told to the whole subtree, and a false alarm costs it twice. Not built. |
| Receive everything from two neighbours | Twice the bytes and the decompression, where 2% of duplicates are allowed. Not built. |
| **Borrow** what the silent link carries from the next best neighbours, for a round | No route changes and no new message. A false alarm costs an eighth of one member's edits twice, for a second. |

It acts after 130 ms of silence, which is longer than TCP takes to repair one loss at 60 ms, and only on a link that brought 200 batches in the last
second. So an idle or starved member does not look, and pays nothing but one wakeup a second.
