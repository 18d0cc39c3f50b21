# Third review: share a watch's sync, and bound a bridge's hops

2027-01-04. In force.

This is the third [independent review](independent-review.md).

A third reader, who had also written none of it, read the product code and the changed tests from `579a63c` to `1f8ca60`: the request
parser, the log's rests, stamped tables, state deltas in columns, the pacing of repair and compaction, shedding, and bridges.
**No lost write, wrong value or way past a token was found.** Each defect has a test that failed before its fix.

## Defects

**A watch of busy keys could show nothing for as long as the load lasted.** It read its keys one at a time, and each that had been edited
again waited for a sync of its own. The API gives a call one second, and a call that ran out began again from its first key. So 100 such keys and
syncs of 20 ms were enough. The keys now share one sync (8253282). The defect is older than this range. `TestAWatchGetsThroughKeysThatNeverStopChanging`

**Going back to an older binary threw the store away.** The runbook says that a member refuses a format that it does not know. But the store's
format is read only after its tables are opened, so `579a63c` took a stamped table for damage, and emptied the store to refill it. Upgraded
neighbours could not have sent it the state delta. The manifest now has a new format too, which that binary refuses (725a38c); we ran it both
ways. `TestAnOlderBinaryRefusesTheManifest`

**A chain of new bridges put its far end out of reach for ten rounds.** Each counted five hops more while on trial (de5b8b6), and routes end at 32.
Twenty members in a line took 18 to 23 rounds to agree, where `858a020` took 10 to 15. The story allowed 200, and so passed. A route by such a bridge now counts
at least six hops, which does not add up: 11 to 14 rounds (1f8ca60). `TestMembersThatCanOnlyFormALineStillConverge` now allows five rounds once the line has formed.

## Tests that were changed

| test | is it as strict? |
| --- | --- |
| `FuzzClock` (91f604e) | No: it was deleted, with the test beside it. **Restored** (f897eae) |
| `TestTheSecondOfTwoLongReplaysMovesToAnotherPeer` (d355f34), whose rate, waits and bound were adjusted before it first passed | It is sound: it passed 30 runs of 30, and failed 10 of 10 if no replay is ever ended, and again if every one is. Its end was lax: 60 rounds where it needs 3 or 4, and only clocks compared. **Tightened** to the usual 20, and every record (858a020). Its first versions were never committed |
| `FuzzDelta` became `FuzzColumns` | Yes. It cuts each column short at every byte, and compares what is decoded |
| the shaper's test of running out of descriptors | Yes. A call now waits where it was refused, and the report still counts it |
| `FuzzSummary` writes the old footer | Nearly. The summary's decoder is the same, and `TestDamageToAnyByteIsNoticed` covers the new footer |
| the tests of the abridger, parking and the favoured replay | Stricter |
| three mutations, and the callers of `Parser`, `Style`, `Columns`, `OfMember`, `Vouch` and `Lengthen` | Yes. They follow the code's shape |

The outside check's code did not change.

## What was run

Nothing here failed, and nothing was run again to make it pass.

- The outside check for a minute, with seed 9201, on `7bf2569` with the fixes above: 64,413 operations. On `858a020`, 600 schedules from seed 940000.
- On `1f8ca60`, the check with seed 9202 and 14 members: 41,342 operations, and at most 3 rounds to agree. And 300 schedules from seed 950000.
- 25 s each of `FuzzParserAgainstNetHTTP`, `FuzzWhereRequestsEnd`, `FuzzColumns`, `FuzzStagedPart` and `FuzzStoredChanges`, on `f897eae`.
- Two real members, one of `579a63c` and one upgraded from it in place. Edits passed both ways.

## Left as it is

- Old and new binaries cannot exchange state deltas, as the runbook says. So once a member's neighbours are all upgraded, it usually cannot go back.
  No test runs two versions together.
- A scrape may wait a quarter of a round to share a sync, and only four run at once. So four strangers who scrape without pause can keep
  Prometheus out. This was seen by reading, and not tried.
- The outside check does not see the watch's delay, strangers giving way, repair giving way, shedding, bridges closing, going round a stalled link, another cluster's folder, or old stores.
  Each has a test of its own. Nothing tests the meter of idle cores.
