# Roll 4.0 in beside 3.0, and raise one level by handshake

2027-01-10. In force.

## The problem

One number covered all that members stored and sent, so any new format needed the whole fleet to cut over within hours. With 600 depots some depot is always away. Nearly every change planned for 4.0 alters what is stored or sent.

A trial showed what happens with no gate. One new flag in one edit kept that edit, and every later one of its origin, from both members on 3.0. They said `members_unreachable`, which points at the network.

## The options

| option | why not, or what it cost |
| --- | --- |
| Cut over at once, as from 1.x | Upgraded depots are cut off from the rest until the last is done. |
| Translate edits at the link | A batch's hash covers its bytes, and the next batch names that hash. No relay can change them. |
| Raise the version by consensus, as CockroachDB, Kafka and etcd do | There is no consensus here, and no moment at which all members are up. |
| A replicated record that says the level | An edit of the new level can overtake it, by another route or in a state delta. A member on 3.0 would store the record and go on. |
| Pins, as in [release 1.0](upgrades.md) | They only protected a member that reported the new release and then went back. That member is now a straggler, and loses nothing. |
| **Agree on the level in the TLS handshake** | Chosen. A trial of 80 lines worked beside the real 3.0, which needed no change. |

## The design

Each end offers every level from its own upwards, lowest first, so the handshake agrees on the higher of the two. The lower member syncs its marker and ends its other connections before it reads a frame. So the level is itself the route: an edit of level 4 can only travel over connections whose two ends have stored level 4.

`depot cluster upgrade` raises one member. Its check of the others' releases is a courtesy, since a straggler is only cut off.

What was decided while building it:

- **Three numbers, but one marker.** The disk number could have risen apart from the level. Nobody wants a new disk format that rules out going back and brings no new feature, so both follow the marker. The link number is ahead of them only on a disk that refuses the marker.
- **The marker is renamed, and not made.** That needs no room and no inode, so a full disk adopts the level.
- **A disk that refuses the marker counts as failed.** The first design adopted the level in memory and carried on. It would then store edits of level 4 in a folder that 3.0 still opens. A failed replica takes no edits and still sends its own, which is just what is wanted.
- **No lock orders the raise against the old connections.** Each write on a connection of link 3 checks one atomic number. An edit of level 4 is made or received only after that has risen.
- **A removed member raises nobody,** or a stolen machine could shut out every member on 3.0. The first try refused its handshake. A test of the command line then failed: an empty disk is at level 3, and could no longer tell a removed member of level 4 that it had been removed. Now the connection is let through, and only to be turned away.
- **Two members of 4.0 at level 3 use link 3.** The new link could have had a name of its own at level 3. Then the code for 3.0 would run only beside the real 3.0, and no simulation would reach it.
- **A report has a flag for the level.** A relay on 3.0 would drop it, but it is set only where there is no such relay.
- **A salvage refuses a folder of a higher level than its member's,** since it makes edits of stored values as they are.
- **A change of behaviour goes by a flag in the edit, and not by the reader's level.** [Audit8](bugs/bug-audit8-two-dots-after-a-stand-in.md) was to be cured by showing every edge's write under its label from the raise on. That would have changed the dot and ETag of each earlier write, at a different moment at each member.

## How it is tested

`TestARecordedRunUpgradesFromRelease3` builds release 3.0 from the repository's history, and upgrades a cluster under the recorder's load. The stories in `sim/stories/upgrade_test.go` have the power cuts, the failing disks and the removed member.
