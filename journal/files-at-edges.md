# Let an edge deal with the keepers, through its parent

2027-01-10. In force.

A crew at an edge takes photos with no link. [Files](files.md) worked only between members, which can call each other. An edge only dials the HTTP API of a parent, which may change, and which is seldom a keeper.

## What was chosen

The edge runs the same `files.Site` as a member, as one that is never a keeper. So it has the same shelves, pacer, cache, pins and rules, and F4 needs no second argument: the keepers themselves say that they keep a file.

- **The record** is a write in the outbox, and comes back in the pull. A remaking has the same ID, so the bytes stay.
- **The bytes** go through a *tunnel*: a request that is upgraded, and whose messages the parent passes to the member that it names. The parent checks the token at each message, and the key of each get and offer.
- **The keepers** come in the hello, already worked out, since an edge has no roster.

Only this design was built. The others were rejected on paper.

| option | why not |
| --- | --- |
| The parent takes the file, and sends it on | A change of parent begins the transfer again, a parent that is short of room stops its edges, and the edge must still hear from the keepers before it lets go. |
| A request for each chunk | At 2 Mbit/s a chunk has 1,200 bytes, and a request's headers about 500. Larger chunks are the queue that F6 forbids. |
| One request with a long body | Its sender sees no acknowledgements, so nothing can pace it. nginx also buffers a body, and stops sending it once the answer begins. |
| WebSocket | A browser could use it, but it needs a library, and masks every byte. A tablet cannot pace by milliseconds anyway, and should get plain requests. |

The price is that a proxy before a parent must pass `Upgrade` on. The edge's status says so when one does not.

## Collection

An edge has no watermark, and its clock does not say which labels it has had. So a deleted copy's timer starts once the writes that were then in its outbox are stable, and its parent says that the watermark covers its clock.
It collects nothing while it says `orphans_kept` or `outbox_damaged`, since the copy's record may be among what is lost.

An edge that loses a prefix can no longer read those records, nor offer those files. It drops their copies, as it does the records, but for the unsent ones. Those wait, and the status says why.
Sending them under the old token would need that kept with each file, as the outbox keeps it with each stream. That was not built.

## What a stolen edge could do

A keeper took any failed check of a piece for damage to its own copy. An edge that asked for a file under a wrong hash could so have had it stop vouching for a sound one. A keeper now first compares the asker's label with its own.
An edge can push a record with another file's ID. It gains nothing, since bytes are filed under their key too.

## Figures

In the simulation, with four files of 1 MiB on a line of 2 Mbit/s, an edit's p99 to the parent rose from 7 ms to 20, and the files had 98% of the line. That line has no loss and no headers, and a tunnel there costs no handshake.
No edge has been measured with real packets.
