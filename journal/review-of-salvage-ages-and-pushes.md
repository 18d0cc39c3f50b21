# Review salvage in one step, repair by ages, pushes and the last speed work

2027-01-08. In force.

A model that wrote none of it read what was merged after `f43152b8`, and the last fixes before that, and tried to break them.

## Found and fixed

Each test failed first.

| what went wrong | cause | cure | test |
| --- | --- | --- | --- |
| A second salvage counted an increment twice, and brought back a deleted value | The operator had imported the list and corrected the doubtful key. That ended the doubt which held back the rest of its batch | The roster names the edits that were held back, and later runs only list them | `TestASecondSalvageDoesNotEnterWhatTheFirstHeldBack` |
| A read that outlasted the repair of a receipt showed a deleted value | It judged its snapshot by the present holes | The engine remembers the remakings that a repair has emptied | `TestAReadThatOutlastsTheRepairOfAReceiptShowsNoRemakingThatThisEmptied` |
| A push that a disk stopped midway was told the path of a table | The reason to wait was the error's whole text | It says only that the disk has failed | `TestAPushThatADiskStopsMidwayIsNotToldTheDisksOwnError` |
| 2,000 entries took 13.1 s of fake time to pass a log of 16 KiB, whose removals took 1.0 s | Writers waited out the rests between removals | No rest while the log is over its limit | `TestAWriterWaitsForRemovalsAndNotForTheRestsBetweenThem` |

Banning the held versions would have needed no record in the roster. It lost since a ban stops no sum, and would destroy an original that turned up.
Past 512 ranges the record names each origin's whole span, so a later folder's edits within that span are listed where they could have been entered.

## What held

| subject | what was tried |
| --- | --- |
| a salvage as a state delta | The tests of salvage, forks and give-ups, and the schedules of reverts, with every salvage forced onto that path, and with small tables and pieces |
| the same, before it has spread | A power cut, a full or read-only disk, a removal, and an incoming state delta. Also every feed, and a second run after its origin has retired (`salvaged_deltas_test.go`) |
| the same, on real processes | Three runs of 90,000 documents, with three members, an edge, an index and three watches' mirrors. The member was killed while staging, and again just before or after the install. None of 1,945 scans or 1,411 counts showed a part, and 19,623 concurrent increments each counted once |
| repair by ages | 150 random histories with three writers, cuts and carried contexts. 220 of 860 holes ended with only an old copy in reach, and all replicas agreed. With the ages ignored, 18 of 20 fail. They do not reach the rule about the watermark |
| a watch's one sync | Read only. It waits for the later of its last event and its keys' last edits, so it shows nothing that is not durable |

These were only read, and nothing was found: `--unblock`, `--remake` and `--set-aside`; an edge's masks; a home's check of the roster; replays, spools and the choice of senders; the scheduler, the heap's goal, tiers and reading ahead; decoding in runs, and the hub's rests; the scrub's saved findings, the six-part sketch, and the changes to queries.

## Checks that had changed

| check | as strict? |
| --- | --- |
| the salvage of a damaged 1.x store | No: it bounded no key that was held back. It now names every key, and the unsent values. That salvage enters nothing now, and lists four keys that it once entered |
| the other tests of salvage, of `Elsewhere`, of `--unblock` and of the modelling guide | Yes |
| the recorder's operator emptied a restored edge whose writes were in doubt | No: that excused its later writes too. It has gone |
| it now sets those writes aside | Narrower than that, and looser than `--remake` was. The judge takes the edge's word for which are in doubt, and checks no exported value. No recorded run uses `--remake` now |
| the judge owes no listing of a value that an edge has replaced | Looser, and right. In seed 23420182 each unlisted value's successor had reached the salvaging member |
| the judge lets a given-up write come back from an outbox | Looser, only within one phase, and D64 demands it |
| the lab's `--slice` | Looser, but off by default, and the verdict says so |

## Left

- A large salvage has one copy until it spreads. One damaged block in that time became a hole at every member (W30), where a batch would have had the log. The folder still has the writes.
- The file of `--remake` stays, so it would also end a doubt from a later give-up, for the same writes.

**Not read:** roles, issuers and schemas; the clients, apart from the tablet's push, sketch and masks; the guides, apart from the guarantees, the protocol and the steps of a salvage.
