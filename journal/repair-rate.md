# Send repairs at 7,600 KiB/s, and less when the link is busy

2027-01-04. Replaced by [catching up](catching-up.md).

In this entry, a *receipt* is an idempotency record; a *stage* is an incoming state delta, and to *land* it is to install it.

The parts are those of a [state delta](state-deltas.md) of all 40 million records, which was to take 600 s at most.

At 90 bytes a record, the old 6,500 KiB/s needs 553 s for the parts alone, and the spool is delivered after that. The default went to 7,100, and in `2e25fa1` to 7,600, since a sender at full load
was using only 85 Mbit/s. More would not fit: the sender of a
transfer also sends the spool and its own pushes. A member that relays much was already over 100 Mbit/s while it sent one, so the rate now gives way, by up to half, to
keep all that the member sends under 1.5 times the flag, which is 93 Mbit/s. It also keeps a tenth of its cores idle: see [how repair gives way](repair-gives-way.md).

A landing lays a second copy of the store over the first, and so makes every partition due at once. On one core, compaction gives way until the spool is delivered.

## At full size

At `2e25fa1` a run at 40 million records caught up in 600.5 s, of which the spool took 98, at a member that was also compacting. The first, at `b97af5e`, took 564 s, but made only nine tenths of its edits. Both had [too few cores](results-before-version-1.md#outage-one-member-cut-off). The first showed a leak that had nothing to do with outages: a writer's
store held 1.6 GiB of receipts, most of them forgotten. Each era's lie in partitions that nothing is written to again, so none of those ever fell due. Since `7bf2569` a partition that is mostly expired does.
