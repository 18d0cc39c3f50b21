# Leave a hung or slow sender of a state delta

2027-01-05. In force. [A probe](one-outlet.md#naming-a-line-that-is-too-slow) has since taken the place of trying each peer.

## The problem

An asker delivers nothing during a state delta (R8), so a sender whose flush hung, and which pinged meanwhile, froze a healthy depot for as long as the test ran. So did a 128 kbit/s link that happened to come back first.

## Leaving a sender

The asker cannot tell a slow sender from its own slow link, and leaving throws the stage away. So it leaves only while that is cheap: when finishing would take four times as long as coming this far again.
It remembers each speed, and so tries each peer once. Time that it spends on its own work is not counted.

The first version took 30 rounds with no bytes for a hang. A story with a repair rate of 8 KiB/s then left healthy senders over and over, because one part had earned its sender a pause of 40 s.
Allowing for the pause was not enough, since its pings then made it look slow instead. A sender is now judged over no less time than several parts take, and the wait doubles when one sender hangs twice, in case every peer has a lower rate than the asker expects.

## What the schedules found

One of the first 1,500 schedules of uneven members missed the bound. The fault was the simulation's: bytes queued on a path of 2 KiB/s still arrived at that rate for 31 s after the path was mended. Those schedules now let the queue go.
