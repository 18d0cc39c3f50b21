# Have new testers attack release 1.1 again, and run every test hundreds of times

2027-01-06. In force, as a record of that release.

Three new testers took the promises, the clients and the operator's tools, on real processes, and the fixes then went to others. Every one of them found something, so there are more bugs than are known. Each bug's entry says who found it.

| the promise check | commits | runs | calls | faults |
| --- | --- | --- | --- | --- |
| early: `depot-lab record`, `depot-lab check`, and a checker of its own | `888a207` to `e349ffb` | 49 | 1.7 million | 5,550 |
| on the merged fixes: the same three | `678119a` to `c3ca78a` | 37 | 1.1 million | 3,212 |

The promises that those runs still broke are B13 and D3 ([Ancestors5](bugs/bug-ancestors5-context-refused.md)), B17 ([P14](bugs/bug-p14-disk-with-no-trace.md)), D8 ([Batches1](bugs/bug-batches1-increment-of-a-lost-batch.md)),
D11 ([Upgrade6](bugs/bug-upgrade6-retry-after-going-back.md)) and the bound, B9.

The simulated and unit tests were run over 500,000 times with Go's scheduler shuffled, the cheap ones most often. That found [Tests3](bugs/bug-tests3-unsteady-stories.md) and [Reads1](bugs/bug-reads1-hung-sync-of-another-key.md).
The 707 mutations of `6ab2e19` were each tried against the tests that were likeliest to catch them. 26 were missed, and have since been given a test that catches them. Later ones were each tried as they were written, and the whole catalogue was not run again.

## Not traced

- **The bound.** Five recorded runs took 25 to 187 rounds on a loaded machine, three of them while scrubs were running: seeds 350639608, 597122116, 400967012, 1009682209 and 85509831. [Holes21](bugs/bug-holes21-a-call-for-each-range.md) may be some of it. One refill waited 49 rounds.
- Pending removals were still there three seconds after two runs with a resumed machine. The answers were right.
- A backup fails once a table has been deleted under its running member.

## Read, and not reproduced

- A second state delta that begins before the first one's spool is synced replaces the edits that a report names as undelivered.
- A waiting holder that is resumed from a snapshot of its memory reopens no poll, unless its count falls.
- A read-only or full member with a part of a state delta may hold up polls for edits that it can never deliver.
- On a slow disk, changes to the roster other than bans take a few syncs to be acted on.
- A removed member may tell another removed one that its disk may go.
- Release 1.0 puts a patch's waits in its line. A read there of over 131,072 versions might then name a field that it did not show.
