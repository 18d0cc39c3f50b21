# Migrate state, and keep the dots

2027-01-08. In force.

**The problem.** Format 3 has no lines of ancestors, pending removals, copies, renames or folds, and does not link with 1.x.
What 1.0 and 1.1 stored must still open whole. Members are upgraded at different moments, at different clocks, each with edits that no other has.

**The design.** `datadir/migrate` replays the old log by the old rules, converts state alone, and keeps the dots, the clock and the watermark.
Members then catch up by ordinary state deltas. [The protocol](../docs/protocol.md#storage) has the mapping.
Converting the log's edits too would have spared those deltas, but an old edit names no unstable version to wait for, and has no stamp.

The old readers are small since the tables' format has not changed. The old tree is opened by today's `lsm`, with a merge operator
that only concatenates, and each key's changes are folded in one map. Removals commute, so those of the log and of the pending table are applied last, together.

## In place, by links

The old files are linked into `data/before-2.0`, and the marker of format 3 is the one step that cannot be undone.
A new folder beside `data` lost: `data` may be a mount point, a member needs no right to its parent, and the marker's inode is what shows that a folder is no copy.
Every member would then have waited for all the others. Moving files between folders lost too, since a crash can leave both names or neither. All renames are within one folder.

## A version that left nothing

Release 1.1 kept no tombstone of a version that was removed on its arrival. A state delta sends a key only if it has a version that the asker lacks, so that version's own removals never spread.

| option | why not |
| --- | --- |
| the sender makes tombstones as it migrates | it has forgotten the version. Its log has it only if no state delta brought it |
| the member with the pending removal makes a new edit of that key | that sends the key the wrong way: it is the asker that is wrong |
| the first transfer is a full one | every transfer that brings an old dot must be, and so every straggler costs every member a pass that names each record |
| a permanent list, made by an edit | each such member would cause a wave of state deltas, even in a cluster at one clock |
| **a reserved record with a copy of the ban** | chosen |

That record has no dot. Bans merge by union and are trimmed once the clock covers them, so the list merges and ends with no code of its own.
The asker names a key only if the offer brings the version. If a key differs and would not be sent, the asker has a pending removal of it: its own, or one that came with the list.
The model was the real program: `TestWritesOfWhichNothingIsLeftStillRemove` plays that scene, by way of a third member, and fails without the list.
My first scene, with patches, passed without it: a patch that is cut by description stays until it is stable, and so becomes a tombstone. It takes a whole removal with a short line, as in format 1.

## Retired origins

Put back in the clock, a year of them would make a context of 389 kB. They become one retirement and one baseline, under an origin that is a hash of the table.
My first plan put that origin in the watermark. But a member that was cut off has another table, and each side would have taken the other for expired.
Left unstable, the baseline could not be named until the last straggler had come. So it is named at once, and an ask spells the table out until it is stable, which spares a full resync.

The price is a 428 for a context that is carried between two members with different tables, before they have linked. Taking the local table in its place could replace a write that an expired reader never saw.

## Counters

A table has one entry for a field and an origin, and 1.x could have several series. Every member must give a series the same entry, though it may lack the others.
So a series of a later generation gets an origin that is a hash of its first dot. No clock covers that, so a state delta sends the key whenever it reads its block. Only counters that 1.0 sealed pay that.
Two series of generation zero need an overflow of 64 bits, a partial read or an accepted loss. The later is named by its hash. A member that has only an early offset of it would name it wrongly, and that is not guarded.

A fold becomes one entry. It must be stable, but a write that replaces all of it need not be: that is an offset like any other.

## The first generation

The higher generation wins, so a plain digest would have let an old backup stop its whole cluster half of the time. The upper bits are a weight that rises with every event.
A member that had expired all the others, and then had such an event alone, can still outweigh them. The check prints the generation for that reason.

## Retries

A retry across the upgrade is the usual case, since every member is stopped under load. With its old context it got `bad_context`, which says that the write was not made.
So that refusal now waits until the retry's record has been looked for. The record has no fingerprint, since that hashed the old spelling of the context.

## Measurements

On four cores. `depot-lab seed` of release 1.1 made the stores.

| records | check | migration | peak memory |
| --- | --- | --- | --- |
| 1 million | 0.9 s | 1.2 s | 28 MB |
| 5 million | 4.0 s | 5.4 s | 32 MB |

`depot-lab cutover` kills every other member and stops the rest, while each has a client that saves and increments. No write was lost or made twice in any run that ended.

| members | round | writes a second | until all agreed, from the last start | after a straggler |
| --- | --- | --- | --- | --- |
| 12 | 1 s | 60 | 0.4 s | 0.4 s |
| 40 | 1 s | 200 | 5.9 s | 1.5 to 2.0 s |
| 100 | 4 s | 100 | 23.5 s | 9 to 14 s |
| 100 | 1 s | 50 | not within 50 s | |
| 100 | 1 s | 500 | not within 6 minutes | |
| 100, restarted with nothing to migrate | 1 s | 50 | 0.6 s | 0.5 to 0.7 s |

So it takes about six rounds, and two or three for each straggler, which costs every member one state delta. In all, each member had some 15.

The two runs that did not end had 25 members to a core, and no core was ever idle. The control shows that the state deltas tipped them over.
Routes then failed to settle, and members kept opening links to those that seemed out of reach: up to 77 each, in place of 8. That took yet more processor time.

**That was the product's fault.** A member that is taking a state delta, or has just taken one, relays no routes. In a cutover nearly all are, so each took most others for cut off.
Each new bridge was a reason to seek another in the next round, and none was ever needless. A member now seeks bridges at the idle rate while over a third of its peers withhold routes in that way.

These runs have 100 members, five stragglers, rounds of 1 s and up to 500 writes a second, with the folders in memory. Release 1.1 alone fills four cores at that load. The four that were played to the end lost no write, and made none twice.

| cores | seeks bridges | most links of three members sampled | until all agreed, from the last start | after a straggler |
| --- | --- | --- | --- | --- |
| 4 | as before | 63 | 81.9 s | 17 s, and then stopped |
| 4 | as now | 11 | 25.2 s | 13 to 22 s |
| 9 | as now | | 8.2 s | 3.6 to 5.2 s |
| 9 | as now | | 9.9 s | 2.8 to 9.1 s |
| 9 | as now | | 12.3 s | 6.1 to 11.4 s |

At 50 writes a second the change gained no time: 13.5 s before with 25 links, and 15.8 s after with 9. Five of the nine cores had other work too.
The lab had also asked the members in turn whether they agreed, which on full cores took longer than the agreeing: the second row was 45.9 s that way. It now asks 16 at once.
Each member still takes 15 to 30 state deltas. Nothing was run with a core for each member, or with a large store.

## What the tests found

- The fixtures' backups had flushed their stores, so none has an edit that is only in the log. The tests therefore also run the real programs, on random histories.
- The check for a build before 1.0 had never matched, since those files have another checksum. `depot serve` failed on the identity first, and called it damaged.
- Release 1.0 folds so readily that both of its first random histories were refused. They pass after the guide's step of running 1.1.
- One of 36 random histories differed, in one source: a fold was named as a counter's latest increment, where 1.1 names it only if there is no other. Reads now do likewise.

## The design in detail

This is how it stood on 2027-01-08, shortly before release 2.0.

One number, the format, covers all that members send and store. Data folders, backups and handshakes name it. A member links only with its own format, and refuses a folder of a later one.

- **R25. A folder of an earlier format is converted whole before it is served, or is refused and left as it is.** [Upgrading](../docs/upgrade.md) gives the operator's steps.

A migration replays the old log by the old rules, and then converts state alone. It keeps the dots, the clock and the watermark, and begins an empty log, so members that were at different clocks catch up by state deltas.

| in release 1.x | after the migration |
| --- | --- |
| lines of ancestors | dropped. A record that is not settled has the floor 1, and every old origin has stamp zero |
| a removal that waits for its version | a ban, and a reserved record that has the member name that key when a state delta is about to bring the version |
| running sums and offsets | entries of the counter table, one for each series |
| the retired origins | one retirement and one baseline, under an origin of no member that depends only on them |
| copied edits, renamed forks, accepted losses and folds | must be stable. The clock is raised over copied edits, a fold becomes one entry, and together they give the first generation |

The key must be named because release 1.x left no tombstone of a version that was removed on its arrival. The sender might then have nothing to show that the version's edit had removed others.

## What an upgrade costs

This is how it stood on 2027-01-08, shortly before release 2.0.

On four cores and an SSD:

| records | time | memory | old store | new store |
| --- | --- | --- | --- | --- |
| 1 million | 1.2 s | 28 MB | 84 MiB | 82 MiB |
| 5 million | 5.4 s | 32 MB | 423 MiB | 413 MiB |

Under load, members agree about ten gossip rounds after the last is upgraded, and about five after a straggler.
With small stores, 100 members on nine cores took 8 to 12 s, and 3 to 11 s for a straggler, in three runs.

The new store is about as large as the old one would be if it were compacted. Memory is for the old store's indexes and for
the edits that were only in its log, and so is less than the member had when it served. Each straggler that had taken writes costs every other member a state delta.
`depot-lab cutover` [rehearses an upgrade](../docs/testing.md#the-lab), and [the journal](migration.md) has the measurements.
