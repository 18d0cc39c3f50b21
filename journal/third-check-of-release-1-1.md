# Have independent testers attack release 1.1, and each fix

2027-01-06. In force, as a record of that release.

Three testers took the promises, the clients and the operator's tools, on real processes, with checkers of their own. Each fix then went to another tester.
Nearly all of those found something, and many of the finds were made by the fix itself. Each bug's entry says who found it.

| the promise check | commits | runs | calls | faults |
| --- | --- | --- | --- | --- |
| early: `depot-lab record`, `depot-lab check`, and a checker of its own | `164890f` to `665174d` | 64 | 2.9 million | 8,069 |
| on the merged fixes: the same three | `cf7e708` | 21 | 735,000 | about 2,300 |
| after the last of those fixes: the same three | `237616a`, `888a207` | 24 | 1.1 million | 2,653 |

None lost a confirmed write outside an accepted loss, or left replicas that differed.

| promise | what was seen | now |
| --- | --- | --- |
| B7, B17 | A refilled disk answered without writes that an expired member held | [Trust12](bugs/bug-trust12-expired-holder.md), fixed |
| B5, D27 | Before the finalization, a counter that was set to 5 read 15 | [Upgrade5](bugs/bug-upgrade5-counter-set-twice.md), fixed |
| D48 | A token that may only write worked out others' values | [Tokens3](bugs/bug-tokens3-hashes-in-contexts.md), fixed |
| B9 | A dead call on a long line was borne for 300 rounds | [Transfers21](bugs/bug-transfers21-knock-on-a-long-line.md), narrowed |
| D52 | `edits_not_leaving` named edits that had left | [Trust17](bugs/bug-trust17-unsent-beside-a-lease.md), fixed in format 2 |
| D11 | A retry after going back to 1.0 got another context. It failed both checks of an upgrade from 1.0 | [Upgrade6](bugs/bug-upgrade6-retry-after-going-back.md), open |
| B13, D3 | 428 for a carried context, in every recorded run that did not excuse it | [Ancestors5](bugs/bug-ancestors5-context-refused.md), open |
| B17, D33 | A disk that was rolled back in place answered | [P14](bugs/bug-p14-disk-with-no-trace.md), open |
| D32 | A needless wait after an upgrade | [Upgrade2](bugs/bug-upgrade2-needless-wait.md), open |

## Not traced

- **The bound.** Six recorded runs took 95 to 133 rounds of 100 ms, while a resync, a scrub or a repair was still going on. The machine's load was over 100, so overload is likely, and is not proved. Seed 965433309 of `--faults all` missed twice. One of those was a repair, which can miss with no load: [Holes21](bugs/bug-holes21-a-call-for-each-range.md).
  One survey of 316 took 22.5 rounds, beside a peer of 1.0.
- **Slow lines.** Behind one tester's proxy, which buffers deeply, 256 KiB had not reached eight neighbours after 520 rounds at 64 kbit/s, where [Transfers14](bugs/bug-transfers14-slow-line-behind-a-proxy.md) said that is enough. Its known issue no longer does. A sender was once dropped as slow 168 s into a state delta.
- **Fresh schedules.** Seeds 9200622 and 9200910 of the troubled reverts count too much, and look like [Forks1](bugs/bug-forks1-trail-out-of-reach.md).

## Suspected on reading

- A peer that lags removed an original and kept its twin's copy: [Forks25](bugs/bug-forks25-lagging-member-holds-the-original.md), fixed.
- A read's line of 128 ancestors makes a large batch too large at a depot that lacks them: [Ancestors11](bugs/bug-ancestors11-long-line-from-a-read.md), open.
- If only the asker takes its peer for slow, and a call back is lost, it waits 30 rounds: [Transfers22](bugs/bug-transfers22-lost-call-back.md), open.
- A partition of over 168 tables gives up a block that the disk could read again: [Holes22](bugs/bug-holes22-too-many-parts.md), open.

## What the recorder's judge lets pass

Any `syncing` in a run that has `expire` or `resync`, every `overloaded` and `not_a_counter`, an unknown outcome after a refill or damage, and a condition in the status that is false.
