# Declarations travel ahead of their records

2027-01-09. In force.

**The problem.** A block or a deleted role did not reach a linked member that took no edits ([Access3](bugs/bug-access3-full-member-keeps-old-policy.md)). Whoever is being shut out can bring that about, by filling disks.

| option | outcome |
|---|---|
| Send only the edits' dots, and refuse roles while any is lacking | Rejected unbuilt. Any change of an issuer's keys during an outage would stop the crews' writes for the whole catch-up. |
| Send the snapshot, and take it if its sender has all of the receiver's, as an edge does | Rejected unbuilt. A member also declares, and two full members could each have what the other lacks for good. |
| Push to every paused neighbour, as revocations are | Rejected unbuilt. Up to 40 neighbours would each send up to 4 MiB over a line that is busy already. |
| Offer dots; the member asks one neighbour for the names that it lacks, and merges them | Chosen. |

The merge is a record's own: a version stays unless the other side has seen it and lacks it. A delete is a version, so every change leaves a dot to offer.
Nothing is sent in a cluster that declares nothing, and only offers while edits arrive within a round. The frames are notices, which release 2.0 skips.

**The refusal** is left for a line too slow to bring the answer in 60 rounds. It belongs to the link, so a depot that is then cut off saves again.

**What is heard must be able to end.** If its edit is lost with its disk, no later change can replace it, and a block could never be lifted. A time limit would lift a good block at a member that is cut off.
So a member gives it up only after a poll of the members in reach, among which is the author, unless that has been removed.

**A wrong guess.** The snapshot's own clock of live versions looked enough to merge by. It omits the origin of a version that another member has replaced, which would come back. The answer carries the whole clock.

## Details as of 4.0

[The protocol](../docs/protocol.md) leaves these out.

Roles, issuers, blocks and schemas also travel ahead of their records. Each member tells its links which edits made the declarations that it goes by. One that still lacks some after a round
asks one neighbour for those names, merges them with its own as the edits would, and offers them on. It gives them up if a poll finds that neither their author nor any other member in reach has the edits.
