# Fifth review: a member that accepts stale data makes no edit again

2027-01-04. In force. Its rule for salvage was replaced by [waiting for every member](salvage-waits-for-every-member.md).

This is the fifth [independent review](independent-review.md).

A fifth reader, who had also written none of it, read the product commits from `d40eea9` to `6897139`, and what the fourth had not: the client,
the command line, `bulk`, `compare`, `table`, `identity`, `signal`, `codec`, and the console's scripts but for its chart.
**One way to bring deleted records back was found.** The speed work had no defect that we could find; all four below are older.

## Defects

Each has a test that failed before its fix.

**`--accept-stale-data` on a damaged store brought deleted records back, everywhere.** The member took itself for caught up, and salvaged its log into
an empty store. Edits that no longer fitted were made again under new dots, though they had long since spread, and been deleted. The runbook advises that
flag when no peer can be reached. Now such a member answers at once, but makes nothing again, and does not drain, until it has caught up (9418e0e).
The cost is that those edits are not shown meanwhile. `TestStaleDataAcceptedOnADamagedStoreResurrectsNothing`

**The limit on siblings could refuse a salvaged edit,** which stranded it and every edit after it (5131ae0). `TestASalvagedEditIsNotHeldToTheSiblingLimit`

**An empty `--context` passed for none.** So the manual's own script, if its read failed, replaced the record with nothing (417dd2a). `records.txtar`

**`depot token revoke hollin/admin/token` said "revoked",** and so did an id that was cut short. Neither revoked anything (93d9643). `tokens.txtar`

With the fixes, 600 schedules from seed 970000 passed at their first run. So did `together.txtar`, which is new: a restore, a join, a renewal, a revocation
and both kinds of removal, across a partition. The outside check was not run.

## Left as it is

These two were shown in the simulation, and are now in the promises and the security guide.

- A leaver that has drained, loses its disk, and is refilled by a peer that has not heard, takes writes again. Its removal then strands them, with no `--force`.
- An identity that was never declared is let in, and cannot be removed until it is declared.

These were seen by reading, and not tried.

- A removed member that is left running serves reads to tokens that were revoked afterwards.
- `import --skip-existing` takes a key's first value for a stranger's if its second is a thousand lines further on. An export never has that.
- A clock is published an instant before its edit can be read, so `verify` could in principle say *diverged* of healthy members, once.
- A member that lies can grow a link's table of origins without bound.
