# A member that cannot be called calls back

2027-01-05. In force.

## The problem

A depot behind NAT stranded its writes once 2,000 were unsent, because a neighbour fetched a backlog on a connection of its own. The others listed it as current.

## Calling back

The wanted connection is made from the other end, on a request sent over the link, and handed to whoever asked. Nothing above `transport.Connector` knows which end dialled.

- Carrying transfers inside the link would need no second connection, but live edits would then queue behind parts of 128 KiB in one TCP stream.
- Always asking for a call back when the peer opened the link needs no memory, but puts a link's queue before half of all calls.
- Racing both directions doubles the handshakes.

So a node remembers whether its last dial to each member failed, and tries the other direction first if so. A neighbour dials every round while it has no link, so the answer is nearly always known before a transfer needs it.

`unsent_edits` comes from reports and not from the links' clocks, since a link keeps only where its peer is ahead. Some member's report comes in every round at any size, so it is a round or two old.
