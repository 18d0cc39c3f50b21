# Members that cannot be called, and senders that are slow

2027-01-05. Status: in force.

## The problem

A depot behind NAT stranded its writes once 2,000 were unsent, because a neighbour fetched a backlog on a connection of its own. The others listed it as current.
And an asker delivers nothing during a state delta (R8), so a sender whose flush hung, and which pinged meanwhile, froze a healthy depot for as long as the test ran. So did a 128 kbit/s link that happened to come back first.

## Calling back

The wanted connection is made from the other end, on a request sent over the link, and handed to whoever asked. Nothing above `transport.Connector` knows which end dialled.

- Carrying transfers inside the link would need no second connection, but live edits would then queue behind parts of 128 KiB in one TCP stream.
- Always asking for a call back when the peer opened the link needs no memory, but puts a link's queue before half of all calls.
- Racing both directions doubles the handshakes.

So a node remembers whether its last dial to each member failed, and tries the other direction first if so. A neighbour dials every round while it has no link, so the answer is nearly always known before a transfer needs it.

`unsent_edits` comes from reports and not from the links' clocks, since a link keeps only where its peer is ahead. Some member's report comes in every round at any size, so it is a round or two old.

## Leaving a sender

The asker cannot tell a slow sender from its own slow link, and leaving throws the stage away. So it leaves only while that is cheap: when finishing would take four times as long as coming this far again.
It remembers each speed, and so tries each peer once. Time that it spends on its own work is not counted.

The first version took 30 rounds with no bytes for a hang. A story with a repair rate of 8 KiB/s then left healthy senders over and over, because one part had earned its sender a pause of 40 s.
Allowing for the pause was not enough, since its pings then made it look slow instead. A sender is now judged over no less time than several parts take, and the wait doubles when one sender hangs twice, in case every peer has a lower rate than the asker expects.

## What the schedules found

One of the first 1,500 schedules of uneven members missed the bound. The fault was the simulation's: bytes queued on a path of 2 KiB/s still arrived at that rate for 31 s after the path was mended. Those schedules now let the queue go.
