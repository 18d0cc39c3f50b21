# Undo an author's edits by ordinary writes, planned at an archive

2027-01-10. In force.

## The problem

A model followed release 3.0's guide to undo a script's 200,000 edits from a backup. That put none right, made 199,500 conflicts, and brought back 500 scrapped parts.
[The package](../internal/archive/README.md) has the rules that were chosen, U1 to U3. None changes the merge, the clock or the watermark.

| option | why not |
| --- | --- |
| Write back the record as it was before the script | It loses whatever crews have written since. |
| Restore all that the script removed | A crew that removes a field after the script has does not name the old value, so that would come back. The model fails at its third history. |
| A negative `$inc` for a counter | A crew's concurrent stock count of 100 silently became 95 in the design's prototype. To set the total shows a conflict. |
| A job record, to resume from | The undo's own write is a later edit, so a second run already writes nothing. |
| Plan at the member that was asked | Every record's edits would cross the link, and not only its write. |

## Which edit came first

An old value may come back only if every crew's write of that field came before the script's. An edit waits only for unstable edits, so its waits miss a removal that had become stable.
The design read the order from the clocks in archives' receipts. [Receipts became calls](archives.md#what-changed-from-the-design), and nothing stores their clocks.

| option | |
| --- | --- |
| Go by the edits' times | Wrong: a slow clock dates a later removal before the script. The model fails at its 98th history. |
| Waits and bases alone | Sound. A field that was removed, set again at another member and then spoiled is left, until the next base, which may be three weeks away. |
| A clock in the archive each minute | Not built. It needs a file, its trimming and its copying, has every retired origin, and orders nothing within the minute. |
| **Each row keeps its arrival** | Chosen. It takes 0.12 bytes an edit: 47.87 against 47.75, by `BenchmarkArchiveBytes` with its defaults. |

A row says how much later than itself the latest row so far was, rounded up to a power of two. Any row that is later still had not arrived. So times serve only as names, and a wrong clock can hide an order but not invent one.
Arrivals compare only within one *pass* over one log, whose random name the row has too. A restart, a filled gap or a table from another archive therefore needs no case of its own: it proves nothing, and the field is left.

| in 1,000 of the model's histories | fields put right | left as `order_unknown` |
| --- | --- | --- |
| waits, bases and arrivals | 705 | 27 |
| without arrivals | 700 | 35 |
| without waits | 587 | 178 |

Arrivals gain little there, since the model's edits are seldom stable and its archive often takes a state delta. In a quiet cluster every removal is stable within seconds, and `TestARemovalIsKnownToComeBeforeOrAfterTheScriptWhateverItsClockSays` fails without them.

**One case is not proved.** An archive that has expired may be delivered a crew's removal before the script's removal that it followed. If the crew's clock is also slow by more than the time between them, the old value comes back. No value of a crew's is lost by that.

## What changed from the design

| the design | what was built | why |
| --- | --- | --- |
| Where the order is unknown, write what is certain | The field is untouched | What is certain is often nothing, so the undo would have removed a field that was only spoiled. |
| Write with a read's context and `If-Match` | The archive works out the tag, and the member makes no read of its own | A matching tag already stands for a context. A record that the archive has wrong, as across a gap, is then never written. |
| Values, increments and extremes | Also empty objects, and fields that change between a value and an object | The target is built as a record, and the kernel's own merge reads it. |

## What the tests found

`TestAnUndoLeavesWhatTheCrewsAloneWouldHaveMadeOrListsTheField` has four depots on the real kernel feed a real folder, with wrong clocks, old contexts, state deltas, gaps, bases and a crew that writes between a plan and its write. Its oracle knows only what each author had seen.
A second test has simulated members and edges, with cuts and a write that is made twice. Its crews each keep to a field of their own, so its oracle is weaker.

- A script's value stayed, unlisted, where the old object had only conflicts, and where the order of an empty object was unknown. The model found both, after some 3,000 histories.
- A model that reviewed it found that a key which had been archived only for a while was planned from a base without it, and so was deleted. Such keys are now passed over, and the answer names the prefixes that it has.
- Of 20,576 histories the last failed, because the model dated a filled edit after a base that had it. A real archive does not. With that put right, that history and 4,500 others pass, as do 100 seeds of the second test.

## Figures

`go test ./internal/undo -run '^$' -bench Undo -benchtime 1x` has three real members and their client share three cores of the shared machine, with their folders in memory. The script spoils 200,000 documents, and a crew makes 200 increments a second of them throughout. The undo runs at a member that is no archive, and every document is checked afterwards. The target was a minute.

| | dry run | undo |
| --- | --- | --- |
| at first | 34.4 s | 21.9 s |
| with a flush before the first page, and a quicker filter of the rows in memory; three runs | 11.8, 12.7, 12.6 s | 19.3, 20.1, 19.1 s |
| the same among a million documents, `-undo-every 5`; one run | 15.6 s | 21.1 s |

At first every page sorted all of the script's edits that were still in memory. The two changes were not measured apart.
Pages are planned and written in turn, and nothing overlaps. On a disk the 800 batches each add a sync, and each of the 200 pages a round trip to the archive. Neither was measured, nor was an archive with weeks of edits since its base, all of whose blocks among those keys an undo must read.
