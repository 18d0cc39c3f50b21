# The journal

Each entry is one decision: the problem and how we knew of it, the options with their figures, what failed, and our wrong guesses. An entry describes the code of its date, and a test that it names may now be only in the history.
[The guides](../docs) say what is true of this version.

## Twenty entries to read first

They go from the data model outwards. The rest of the journal refines these.

| | decision | why |
| --- | --- | --- |
| 1 | [A dot for each sibling, and one clock for the replica](causal-model.md) | A version vector for each key would reach 600 entries. |
| 2 | [A bounded header in each record](headers-and-ranges.md) | A context must work at any depot, and no store may grow with every edit while one is away. |
| 3 | [A document is its patches](document-layout.md) | Fields then merge with no second protocol. |
| 4 | [Edits are blind merges behind a log](storage-layout.md) | One core must apply 25,000 edits a second, so an edit reads nothing. |
| 5 | [A value is encoded once, at its origin](encode-once.md) | Compressing it again at each step took 42% of an edit's CPU. |
| 6 | [Edits spread in two hops, by one route](two-hops.md) | Each hop costs time, and a second route doubles the bytes. |
| 7 | [A pure state machine decides what to send](protocol-core.md) | 600 of them then run in one test, and a seed replays exactly. |
| 8 | [A link is a cursor for each origin, with credit](cursors-and-credit.md) | When members that were behind stopped relaying, a fleet in which most were behind stayed so. |
| 9 | [A long outage is repaired by one pass over a snapshot](state-deltas.md) | No log holds twelve hours' edits. |
| 10 | [The watermark comes from reports, and expiry needs no vote](watermark-and-expiry.md) | Some member is always away, and a majority may be out of reach. |
| 11 | [A member that knows it may be wrong does not answer](who-may-answer.md) | An old or empty disk would show deleted records. |
| 12 | [Damage is rebuilt from copies and the log](copies-and-the-log.md) | A cut-off depot holds the only copy of its writes. |
| 13 | [A fork is only found, and an operator salvages it](forks.md) | Mending it automatically took up to 25 GB a member, and still lost writes. |
| 14 | [An edge is in no clock, and its member decides for it](edge-parent.md) | Small sites and tablets must not widen clocks or hold back trimming. |
| 15 | [An edit carries the rows that it changes in the indexes](terms-in-edits.md) | Reading each record left an index behind for good, on a store larger than memory. |
| 16 | [A few members keep the history](archives.md) | Every edit on every disk would be 100 GB a day at each. |
| 17 | [A file's record goes to all, and its bytes to a few](files.md) | One photo in a record would take 1.8 GB of the depots' disks. |
| 18 | [A release rolls in, and then an operator raises one level](rolling-upgrades.md) | Among 600 depots some depot is always away, so they cannot all cut over together. |
| 19 | [Whole clusters are simulated under random faults](simulate-whole-clusters.md) | Rare interleavings show only there, and each bug is kept as a story. |
| 20 | [Where the time goes among 600 members](where-the-time-goes-in-4-0.md) | It shows what one machine cannot: slow hosts, and the disorder of 600 origins. |

## Reading and adding entries

An entry is **in force**, or was **replaced** by another, or was **withdrawn** with the target that it served. Most of the last kind were built for two benchmarks
[that resembled no depot](stand-ins.md). R1, R2 and so on are the rules of [the protocol](../docs/protocol.md), and `wide`, `storm`, `split`, `outage` and `hollin` are [benchmarks](../docs/testing.md#the-benchmarks).
Bugs have [a folder of their own](bugs/README.md).

To add an entry, name its file and its title for the decision. After the title put its date and status, as in `2027-01-05. In force.`, `2027-01-05. Replaced by [x](x.md).` or
`2027-01-05. Withdrawn: why.` Then give it a line here. `go test ./internal` checks both.

## Causality and writes

| decision | date | status |
| --- | --- | --- |
| [Keep a dot for each sibling, and one clock for the replica](causal-model.md) | 2027-01-04 | In force, but [headers](headers-and-ranges.md) have replaced ancestors and pending removals |
| [Give each record a header in place of lines of ancestors](headers-and-ranges.md) | 2027-01-08 | In force |
| [Hold records to one oracle, and bound what a small context can do](testing-the-records.md) | 2027-01-08 | In force |
| [Review the records, floors and migration from outside](review-of-the-records.md) | 2027-01-08 | In force |
| [A version remembers its parents before older ancestors](parents-before-ancestors.md) | 2027-01-04 | Replaced by [headers](headers-and-ranges.md) |
| [Tell the store of each removal only once](store-each-removal-once.md) | 2027-01-04 | In force |
| [Take a fresh origin at any sign of a resumed memory snapshot](memory-snapshots.md) | 2027-01-04 | Replaced by [gaps](gaps-in-time.md) |
| [End the origin at any gap in time](gaps-in-time.md) | 2027-01-08 | In force |
| [Sync other members' edits only when something waits for them](lazy-sync.md) | 2027-01-04 | In force |
| [Conditions, copies and "behind" are answered by one member alone](conditional-writes-and-copies.md) | 2027-01-05 | In force |
| [Limit the bytes in a key's siblings](limit-sibling-bytes.md) | 2027-01-04 | In force |
| [Keep pending removals on the disk, an entry for each](pending-removals-on-disk.md) | 2027-01-05 | Replaced by [headers](headers-and-ranges.md) |
| [Stream the records that do not fit in memory](wide-records.md) | 2027-01-05 | In force |
| [Store a document as its patches](document-layout.md) | 2027-01-05 | In force, but counters are now [in the header](headers-and-ranges.md) |
| [Keep a counter as a running sum for each origin, and fold those by generations](counters.md) | 2027-01-05 | Replaced by [making no more folds](undo-folding.md) |
| [Make no more folds of counters, and let them grow](undo-folding.md) | 2027-01-05 | In force, but counters are now [in the header](headers-and-ranges.md), and only [a migration](migration.md) reads a fold |
| [Keep a deleted counter's sums, and stay in format 3](keep-spent-sums.md) | 2027-01-09 | Replaced by [dropping those of origins that have ended](drop-spent-sums.md) |
| [Drop the spent sums of origins that have ended](drop-spent-sums.md) | 2027-01-10 | In force |
| [Count for the status at a fixed rate, and only while somebody asks](a-census-at-a-fixed-rate.md) | 2027-01-10 | In force |
| [Keep `$max` and `$min` as parts that thin their rivals](max-and-min.md) | 2027-01-08 | In force |
| [Keep an index of conflicts, so that finding them is no scan](conflict-index.md) | 2027-01-05 | In force |
| [Put one engine under the replica, as the only writer of records](engine.md) | 2027-01-08 | In force |
| [Dead parts](dead-parts.md) | 2027-01-09 | In force |
| [Purge removed fields in a pass of its own](purging.md) | 2027-01-10 | In force |
| [Erase by deleting, and let each member answer from a sweep of its own](erasure.md) | 2027-01-10 | In force |
| [Delete an overdue document only once every member has stopped patching it](expiry.md) | 2027-01-10 | In force |
| [Renew dictionaries, and drop one after looking for its uses](renewing-dictionaries.md) | 2027-01-10 | In force |
| [Large headers](large-headers.md) | 2027-01-09 | In force |

## Spreading edits

| decision | date | status |
| --- | --- | --- |
| [Make every decision of replication in a pure state machine](protocol-core.md) | 2027-01-05 | In force, but a repair now [takes turns with calls](copy-in-turns.md), neighbours follow [a plane](two-hops.md), and a link has [one lane](cursors-and-credit.md) |
| [Keep routes still while edits queue all around](still-routes.md) | 2027-01-05 | In force |
| [Give each job of a large type a type of its own](small-types.md) | 2027-01-05 | In force, but [an engine and its packages](engine.md) have replaced the parts of `Replica` |
| [Drop no feature to make the product smaller](where-the-lines-went.md) | 2027-01-05 | In force |
| [Keep the core at 46,000 lines, and not 40,000](what-else-could-go.md) | 2027-01-08 | In force |
| [Link members by hashed rings, and route by distance vectors](overlay.md) | 2027-01-04 | In force, but from 57 members [a plane](two-hops.md) has replaced the rings |
| [A member that cannot be called calls back](call-back.md) | 2027-01-05 | In force |
| [Put a link to a stranger on trial before routing by it](bridges-on-trial.md) | 2027-01-04 | In force |
| [Bound a cut-off member's handshakes and the frames that it holds](bound-a-cut-off-members-memory.md) | 2027-01-04 | In force |
| [Have eight neighbours, and linger for a frame of 56 edits](linger-and-neighbours.md) | 2027-01-04 | Replaced by [tuning by simulation](tuning-by-simulation.md) |
| [Choose the neighbours, the linger and the hedge in a model of 600 members](tuning-by-simulation.md) | 2027-01-05 | In force, but [a plane](two-hops.md) has replaced the 16 neighbours and the 800 frames |
| [Spread edits in two hops, by one route](two-hops.md) | 2027-01-08 | In force |
| [Make a link a cursor for each origin, with credit](cursors-and-credit.md) | 2027-01-10 | In force |
| [Make being behind cheap, and shed relaying only for lateness](a-slow-member-keeps-up.md) | 2027-01-10 | In force |
| [Carry packed batches on links, with a codebook that spreads as they do](packed-links.md) | 2027-01-10 | In force |
| [Keep the plane, and try twins before rows](hiding-lost-packets.md) | 2027-01-10 | In force |
| [Ask for fewer frames as soon as edits wait](short-of-a-core.md) | 2027-01-10 | In force |
| [Keep one frame for each link, and stop tuning links](what-links-still-cost.md) | 2027-01-10 | In force |
| [Take a group's backlog once, and hedge at no silent link](backlogs-once.md) | 2027-01-08 | In force, but a backlog now comes by [the same cursors](cursors-and-credit.md) |
| [Restart BBR on a link that keeps no queue](real-packets.md) | 2027-01-08 | In force |
| [Serve the link with the oldest edits first, and do not take a slow core for a thin line](starved-members.md) | 2027-01-09 | In force |
| [A member with a full core stops relaying](shed-relaying.md) | 2027-01-04 | Replaced by [the protocol core](protocol-core.md) |
| [Take a silent link's edits from other neighbours](hedge-silent-links.md) | 2027-01-04 | Replaced by [the protocol core](protocol-core.md) |
| [Take a late member's edits from one second source at a time](one-second-source.md) | 2027-01-04 | Replaced by [the protocol core](protocol-core.md) |
| [Compress edits on each link, and not once at their origin](link-compression.md) | 2027-01-04 | Replaced by [encoding each value once](encode-once.md) |
| [Compress each frame alone, with one encoder for all links](one-encoder-for-all-links.md) | 2027-01-04 | Replaced by [encoding each value once](encode-once.md) |
| [Send a frame's counters and times as differences](counters-as-differences.md) | 2027-01-04 | Replaced by [encoding each value once](encode-once.md) |
| [Let each link learn a dictionary](link-dictionaries.md) | 2027-01-04 | Replaced by [encoding each value once](encode-once.md) |
| [Encode each value once, at its origin](encode-once.md) | 2027-01-05 | In force |
| [Stretch the linger when a member is starved of CPU](stretched-linger.md) | 2027-01-04 | Withdrawn |
| [Stretch the linger beside starved neighbours too](stretch-among-starved-members.md) | 2027-01-04 | Withdrawn |
| [Keep the long waits of starved members, since shorter ones lost](keep-long-waits.md) | 2027-01-04 | Withdrawn |
| [Change nothing more for 1,000 members on one machine](no-more-tuning-of-wide.md) | 2027-01-05 | Withdrawn |
| [Let any parent make an edge's writes](any-parent-remakes.md) | 2027-01-09 | In force |
| [Have a push prove what its edge has seen](vouchers.md) | 2027-01-09 | In force |

## Repair and catching up

| decision | date | status |
| --- | --- | --- |
| [Catch up from several neighbours at once, with most of the core](catching-up.md) | 2027-01-05 | Replaced by [cursors and credit](cursors-and-credit.md) |
| [Keep memtables small enough to replay in a few seconds](quick-restart.md) | 2027-01-05 | Replaced by [larger memtables and quicker flushes](cheaper-store.md) |
| [Repair a long outage by one pass over a snapshot](state-deltas.md) | 2027-01-04 | In force |
| [Stay live during a state delta](live-during-a-state-delta.md) | 2027-01-10 | In force |
| [Share one state delta among the members of a side](one-state-delta-for-a-side.md) | 2027-01-10 | In force |
| [Do not give each range of keys its own clock](a-clock-for-each-range.md) | 2027-01-10 | In force |
| [Have the indexes and the conflicts ready when a state delta is installed](views-of-a-state-delta.md) | 2027-01-10 | In force |
| [Give the indexes a state delta as edits, and read no document](a-state-delta-as-edits.md) | 2027-01-10 | In force |
| [Let no member's core set the pace of a shared state delta](a-holder-reads-ahead.md) | 2027-01-10 | In force |
| [Ask each author once about the escrows that a split leaves](escrows-after-a-split.md) | 2027-01-10 | In force |
| [What still slows a return](what-still-slows-a-return.md) | 2027-01-10 | In force |
| [Send a state delta's records in columns](state-deltas-in-columns.md) | 2027-01-04 | In force |
| [Keep each block's age, so that a small gap costs no pass](block-ages.md) | 2027-01-04 | In force |
| [Sync the log before a state delta is compared with the records](sync-before-staging.md) | 2027-01-04 | In force |
| [Deliver the parked edits that a state delta frees](unpark-after-a-state-delta.md) | 2027-01-04 | In force |
| [A sender serves one full resync at a time](one-resync-per-sender.md) | 2027-01-04 | In force |
| [Let a new member prove that it has never answered](first-start.md) | 2027-01-08 | In force |
| [Keep large gaps out of a small log, and stay with a starved sender](twenty-rounds.md) | 2027-01-08 | In force |
| [Let a roll share its write's sync](a-small-log-on-a-slow-disk.md) | 2027-01-10 | In force |
| [Run a state delta's syncs at once, and call again every two rounds](syncs-at-once.md) | 2027-01-09 | In force |
| [Find what slowed the returns of sixty real members](why-returns-are-slow.md) | 2027-01-08 | In force |
| [Leave a hung or slow sender of a state delta](leave-slow-senders.md) | 2027-01-05 | In force |
| [Send by one outlet while a line is thin](one-outlet.md) | 2027-01-08 | In force |
| [Copy at the line's speed, with the same state delta](copy-at-line-speed.md) | 2027-01-08 | In force |
| [Copy in turns with crews, and parse each record once](copy-in-turns.md) | 2027-01-08 | In force |
| [Find the end of a cut sooner on a thin line](after-a-cut.md) | 2027-01-08 | In force, but for the spreading of calls |
| [Keep the mechanisms for slow lines, though no story needs any one of them](slow-line-mechanisms.md) | 2027-01-08 | In force |
| [Pace a returning depot's backlog, and take late edits from a second source](pace-backlogs.md) | 2027-01-04 | Replaced by [the protocol core](protocol-core.md) and [catching up](catching-up.md) |
| [Pause live edits while a wide gap is replayed](pause-pushes-for-a-wide-gap.md) | 2027-01-04 | Replaced by [the protocol core](protocol-core.md) |
| [Search other members' logs only as fast as the gap closes](stop-searching-logs.md) | 2027-01-04 | Replaced by [the protocol core](protocol-core.md) |
| [A sender serves one long replay at a time](one-long-replay-per-sender.md) | 2027-01-04 | Replaced by [the protocol core](protocol-core.md) |
| [Send repairs at 7,600 KiB/s, and less when the link is busy](repair-rate.md) | 2027-01-04 | Replaced by [catching up](catching-up.md) |
| [Slow a repair to keep a tenth of a core idle](repair-gives-way.md) | 2027-01-04 | Replaced by [one budget for background work](one-cpu-budget.md) |

## Trimming and membership

| decision | date | status |
| --- | --- | --- |
| [Stop the roster at 1,024 members, and serve more sites as edges](ten-thousand-depots.md) | 2027-01-09 | In force |
| [Ended origins retire](retiring-origins.md) | 2027-01-05 | In force, but retirements are now [kept in memory](retirements-in-memory.md) |
| [Keep retirements whole in memory, and fetch the lost ones](retirements-in-memory.md) | 2027-01-08 | In force |
| [Keep two entries of gone, and name the rest by a baseline](long-absence.md) | 2027-01-08 | In force |
| [Find the watermark from reports, and expire members without consensus](watermark-and-expiry.md) | 2027-01-04 | In force |
| [Apply the median of the members' retentions](median-retention.md) | 2027-01-05 | In force |
| [Keep and send reports as differences](reports-as-differences.md) | 2027-01-04 | In force |
| [Bound the reports in a frame](bound-reports-in-a-frame.md) | 2027-01-04 | In force |
| [Keep a report's beat rising across restarts](beats-survive-restarts.md) | 2027-01-04 | In force |
| [A removed member says that it holds edits, and an operator lets it in](edits-of-the-removed.md) | 2027-01-04 | In force |
| [Drain a leaver only once half of the others know](drain-after-half-know.md) | 2027-01-05 | In force |
| [Announce each refill, so that a forgotten drain is void](announce-refills.md) | 2027-01-04 | Replaced by [the leaver's own claim](edits-of-the-removed.md) |
| [Keep the evidence, and derive the status](evidence-for-a-status.md) | 2027-01-09 | In force |

## Damaged and old disks

| decision | date | status |
| --- | --- | --- |
| [Find a fork and stop, and leave the mending to salvage](forks.md) | 2027-01-08 | In force |
| [Keep an escrow, and never wait for a hash](escrow.md) | 2027-01-10 | In force |
| [Mend a dot that was used twice by renaming one branch](rename-forked-branches.md) | 2027-01-05 | Replaced by [finding forks](forks.md) |
| [Keep every batch's digest, and mark every removal](trails-and-marks.md) | 2027-01-05 | Replaced by [finding forks](forks.md) |
| [Check an edit's dependencies against what its link has proved](check-dependencies-by-link.md) | 2027-01-05 | Replaced by [finding forks](forks.md) |
| [Stamp a session with a hash of the log, and keep that in the trails](durable-stamps.md) | 2027-01-05 | Replaced by [finding forks](forks.md) |
| [A member that knows it may be wrong does not answer](who-may-answer.md) | 2027-01-05 | In force |
| [Repair a damaged range, and not the whole store](range-repair.md) | 2027-01-05 | Replaced by [copies and the log](copies-and-the-log.md) |
| [Rebuild a damaged range from copies and the log](copies-and-the-log.md) | 2027-01-08 | In force |
| [Keep unsent edits in the log, past its limit](spare-unsent-edits.md) | 2027-01-05 | In force |
| [Declare an accepted loss in a record](accepted-losses.md) | 2027-01-05 | Replaced by [salvage](salvage.md) |
| [Salvage folders by comparing records, and fence off a generation](salvage.md) | 2027-01-08 | In force, but it now enters [whole batches](salvage-in-one-step.md) |
| [Salvage a batch whole, by replaying its log in stages](salvage-in-batches.md) | 2027-01-08 | Replaced by [one step](salvage-in-one-step.md) |
| [Unblocking an outbox leaves its writes in doubt waiting](writes-in-doubt.md) | 2027-01-08 | In force |
| [Salvage a declaration as a concurrent version, and suspend sign-on if blocks are given up](lost-declarations.md) | 2027-01-09 | In force |
| [Salvage in one step, and hold back the batches of a listed key](salvage-in-one-step.md) | 2027-01-08 | In force |
| [Damage to the log costs one block](damaged-logs.md) | 2027-01-05 | In force, but own edits now have [two copies](two-copies-of-own-edits.md) |
| [Scrub everything once a day](scrubber.md) | 2027-01-05 | In force |
| [Stamp each table, so that one cannot pass for another](table-stamps.md) | 2027-01-04 | In force |
| [A salvaged edit's copy only carries it, under its own dot](salvaged-copies.md) | 2027-01-04 | Replaced by [two copies](two-copies-of-own-edits.md) |
| [Write each own edit twice, and deliver it as itself or not at all](two-copies-of-own-edits.md) | 2027-01-08 | In force |
| [Salvage makes an edit again only once every member has reported](salvage-waits-for-every-member.md) | 2027-01-04 | Replaced by [making the copies before the member answers](bugs/bug-k3-recovered-edits-hidden.md) |
| [One reserve, and two classes of work](one-reserve.md) | 2027-01-09 | In force |
| [Room to compact](room-to-compact.md) | 2027-01-09 | In force |
| [An edge deletes nothing that may be a last copy](last-copies-at-edges.md) | 2027-01-09 | In force |
| [An edge with an old disk catches up before it answers](restored-edges.md) | 2027-01-09 | In force |
| [An empty edge waits for a parent that does not answer](where-an-empty-edge-fills.md) | 2027-01-09 | In force |
| [An edge keeps its outbox and its state twice](two-copies-of-the-outbox.md) | 2027-01-09 | In force |
| [A second copy of unlogged edits](unlogged-edits.md) | 2027-01-09 | In force |
| [Whose retry a repeated key is](whose-retry.md) | 2027-01-09 | In force |

## Storage

| decision | date | status |
| --- | --- | --- |
| [Store edits as blind merges, behind a log of our own](storage-layout.md) | 2027-01-04 | In force |
| [Replace Pebble with an LSM tree of our own](own-tree.md) | 2027-01-04 | In force |
| [Keep the tree, and do not make the log the store](keep-the-tree.md) | 2027-01-05 | In force |
| [Compact at an even rate](even-compaction.md) | 2027-01-04 | In force, but [compactions are now rarer](cheaper-store.md) |
| [Compaction looks ahead to the limit on depth](compaction-looks-ahead.md) | 2027-01-05 | In force |
| [Code origins in each table, and spend the saved disk on rarer compactions](cheaper-store.md) | 2027-01-08 | In force |
| [Store a record's flags and dictionary as one byte](shapes-of-records.md) | 2027-01-09 | In force |
| [Do not compact a fresh copy](keep-a-fresh-copy.md) | 2027-01-09 | In force |
| [Keep a hot record's last read, and catch it up](hot-records.md) | 2027-01-04 | In force |
| [Compress tables with learned dictionaries](table-dictionaries.md) | 2027-01-04 | Replaced by [encoding each value once](encode-once.md) |
| [Sync less often on a busy disk](fewer-syncs.md) | 2027-01-04 | Withdrawn |
| [Look for an earlier answer through a Bloom filter](idempotency-filters.md) | 2027-01-05 | Withdrawn |

## Processor and memory

| decision | date | status |
| --- | --- | --- |
| [Keep the speed work out while known bugs lose data](speed-work-that-waits.md) | 2027-01-08 | Withdrawn |
| [Fit Go's collector to `--memory`](heap-limit.md) | 2027-01-04 | In force |
| [Ask for huge pages under the heap](huge-pages.md) | 2027-01-04 | In force |
| [Draft a batch's patches before the write lock](draft-before-the-lock.md) | 2027-01-08 | In force |
| [Read links on a beat, and share the syncs of saves](work-in-beats.md) | 2027-01-08 | In force |
| [Keep a save's steps from waiting behind other work](prompt-saves.md) | 2027-01-09 | In force |
| [Compress the log's blocks, and keep the links' own coding](compress-the-log.md) | 2027-01-08 | Replaced by [frames in the log](frames-in-the-log.md) |
| [Code the log's blocks as frames, and end large writes on a page](frames-in-the-log.md) | 2027-01-09 | Replaced by [packed batches](packed-batches.md), but for the padding |
| [Pack a batch against a codebook, and keep its hash on the plain bytes](packed-batches.md) | 2027-01-10 | In force |
| [Read the log by origin with one scan, and with a directory where scans repeat](log-by-origin.md) | 2027-01-10 | In force |
| [Fold changes from bytes to bytes, and leave the unusual to the parsed merge](splice-changes.md) | 2027-01-10 | In force |
| [Code a memtable's values as they come, and do not make the log the memtable](coded-memtable.md) | 2027-01-10 | In force |
| [Run late compactions together, a partition each](parallel-compactions.md) | 2027-01-10 | In force |
| [Ask for a read's other blocks together, once one has been slow](overlap-cold-reads.md) | 2027-01-10 | In force |
| [Put packed batches on the links next, and only then change the tables](next-steps-for-the-store.md) | 2027-01-10 | In force, and its first four steps are mostly done |
| [Make delivery and following cheaper where they are, and keep the memtable](cheaper-delivery.md) | 2027-01-10 | In force |
| [Let a starved member put off all that can wait](a-starved-member.md) | 2027-01-10 | In force |
| [Do the work that can wait only in lulls](work-in-lulls.md) | 2027-01-10 | In force |
| [Let the watches' reader parse only what may match, and fetch the origins' tables](what-a-slow-member-spends.md) | 2027-01-10 | In force |
| [Go on applying edits while the disk stalls](a-disk-that-stalls.md) | 2027-01-10 | In force |
| [Overlap five more cache misses, and stop tuning an edit](what-an-edit-still-costs.md) | 2027-01-10 | In force |
| [Time an edit against release 3.0 again, and make no large run yet](the-cost-of-an-edit-against-release-3.md) | 2027-01-10 | In force |
| [Read on a beat from 5,000 edits a second, and send on it](a-beat-for-fewer-edits.md) | 2027-01-09 | In force |
| [Run with a larger timer slack](timer-slack.md) | 2027-01-04 | In force |
| [Wake less often, in a second try at an edit's CPU](fewer-wakeups.md) | 2027-01-05 | In force |
| [Overlap an edit's cache misses, in a third try at its CPU](overlap-cache-misses.md) | 2027-01-05 | In force |
| [Serve a sync first, and sync less often, on a core that is nearly full](a-full-core.md) | 2027-01-05 | In force |
| [Keep waiting connections in a lobby, and lend them to net/http](lobby.md) | 2027-01-08 | In force, but [net/http has gone](own-http.md) |
| [Time the calls of each client](clients-timed.md) | 2027-01-08 | In force |
| [Serve crews first: turns on the core, a window on the line, one reader for watches](crews-first.md) | 2027-01-08 | In force, but [the lobby](lobby.md) has changed connections and watches |
| [Hand the processor on before a sync](yield-before-syncing.md) | 2027-01-04 | In force |
| [A watch takes at once all that it is behind by](watch-takes-its-whole-lag.md) | 2027-01-04 | In force |
| [Share the time that live edits leave by one rule](one-cpu-budget.md) | 2027-01-04 | Replaced by [the protocol core](protocol-core.md) |
| [Stagger what every member would do at the same moment](stagger-background-work.md) | 2027-01-04 | Withdrawn |
| [Run a loop of our own around HTTP](http-loop.md) | 2027-01-04 | Withdrawn |
| [Make the busiest member's requests cheaper, with a parser of our own](cheaper-requests.md) | 2027-01-04 | Withdrawn |
| [Make less garbage, to shorten the tail of saves](less-garbage.md) | 2027-01-04 | Withdrawn |
| [Let garbage grow the heap only slowly](slow-heap-growth.md) | 2027-01-04 | Withdrawn |
| [Touch memory before serving](warm-memory.md) | 2027-01-04 | Withdrawn |

## The API, tools and releases

| decision | date | status |
| --- | --- | --- |
| [Send a full core's answers together](answers-together.md) | 2027-01-10 | In force |
| [Refuse at once a call that would wait too long](shed-calls.md) | 2027-01-10 | In force |
| [Play each trouble again, and stop making calls cheaper](troubles-in-release-4.md) | 2027-01-10 | In force |
| [Let refusals have more than half of the core](overload-without-collapse.md) | 2027-01-10 | In force |
| [Keep what was signed beside its document, and let unseen edits amend it](seals.md) | 2027-01-10 | In force |
| [Spread a file's record to all, and its bytes to a few](files.md) | 2027-01-10 | In force |
| [Let an edge deal with the keepers, through its parent](files-at-edges.md) | 2027-01-10 | In force |
| [Remember the ranges in which lists found only deleted keys](dead-ranges.md) | 2027-01-10 | In force |
| [Avoid as a relay a neighbour that keeps failing](flapping.md) | 2027-01-10 | In force |
| [Send a large value on one link at a time](large-values.md) | 2027-01-10 | In force |
| [Add to a set without reading it](big-sets.md) | 2027-01-10 | In force |
| [Do not take a slow disk for a slow line](slow-disks.md) | 2027-01-10 | In force |
| [Give a slow disk a sidecar for its log](sidecar-on-a-slow-disk.md) | 2027-01-10 | In force |
| [Read requests and frame answers ourselves](own-http.md) | 2027-01-10 | In force |
| [Let a crowded record's writes go before its reads](hot-record-bursts.md) | 2027-01-10 | In force |
| [An import remembers the lines that it has saved](import-progress.md) | 2027-01-10 | In force |
| [Refuse where Go's `UpdateDoc` guessed, and edit by path](update-without-guesses.md) | 2027-01-10 | In force |
| [Intersect the concurrent versions of a role, and write a delete as a version](roles.md) | 2027-01-08 | In force |
| [Keep all of a tablet's state in IndexedDB, and stage comparisons in place](tablet.md) | 2027-01-08 | In force |
| [Bound what clients can make a member hold, and refuse the rest](admission.md) | 2027-01-04 | In force, but waiting connections now have [a lobby](lobby.md) |
| [The feed of changes is the log itself](change-feed.md) | 2027-01-05 | In force, but [a page no longer ends inside a batch](reads-and-the-feed.md) |
| [Read many keys one by one, and only the edited ones from a pinned moment](reads-and-the-feed.md) | 2027-01-08 | In force |
| [Make an import safe to run again, by reading before writing](import.md) | 2027-01-04 | In force |
| [Read files as people save them, and guess nothing](import-files.md) | 2027-01-08 | In force |
| [A backup proves its own end, and outlasts the command's token](long-calls.md) | 2027-01-08 | In force |
| [Migrate state, and keep the dots](migration.md) | 2027-01-08 | In force |
| [Roll 4.0 in beside 3.0, and raise one level by handshake](rolling-upgrades.md) | 2027-01-10 | In force |
| [The console samples changes, and only on request](console.md) | 2027-01-04 | In force |
| [The console merges JSON as text](console-merges-text.md) | 2027-01-04 | In force |
| [The console moves the focus in the same step as the page](console-moves-focus-at-once.md) | 2027-01-04 | In force |
| [The console keeps a draft with the read that it was typed against](console-keeps-drafts.md) | 2027-01-08 | In force |
| [The console tries a typed word wherever that is cheap](console-search.md) | 2027-01-08 | In force |
| [Keep indexes exact, by a row that names each field's part](indexes.md) | 2027-01-08 | In force |
| [Keep the rows though they miss 5 µs, and recheck only what a state delta changed](indexes-under-load.md) | 2027-01-08 | In force, but most edits now [carry their rows](terms-in-edits.md) |
| [Give queries a share of head starts, and merge whole tiers](tail-of-a-query.md) | 2027-01-08 | In force |
| [Answer a page without a sync, and overlap its reads](queries-without-a-sync.md) | 2027-01-09 | In force |
| [Let an edit carry its rows, and check in memory that they hold](terms-in-edits.md) | 2027-01-10 | In force |
| [Let edits carry their rows through a surge, on hot documents, and over a restart](rows-through-a-surge.md) | 2027-01-10 | In force |
| [Rewrite an index where walks lose time, and when it falls quiet](indexes-that-forget.md) | 2027-01-10 | In force |
| [Sum an index's entries, and take a conflict back at its second](sums-from-entries.md) | 2027-01-10 | In force |
| [Mark the text that a spreadsheet would change, and give a CSV whole](csv-for-spreadsheets.md) | 2027-01-10 | In force |
| [Mirror documents' states into PostgreSQL, a page to a statement](mirror.md) | 2027-01-10 | In force |
| [Send a key in the query unless it is plain](keys-in-the-query.md) | 2027-01-08 | In force |
| [Start and serve whatever the network does](start-whatever-the-network-does.md) | 2027-01-08 | In force |
| [Use identities and tokens that can be checked with no link](identity.md) | 2027-01-04 | In force |
| [Keys are rotated by copying files, in two steps](key-rotation.md) | 2027-01-05 | In force |
| [Read and write one format](one-format.md) | 2027-01-08 | Replaced by [rolling upgrades](rolling-upgrades.md) |
| [One cluster format, pinned everywhere before it is used anywhere](upgrades.md) | 2027-01-05 | Replaced by [one format](one-format.md) |
| [Read a store's format before deleting anything in it](format-before-sweep.md) | 2027-01-05 | In force |
| [What release 1.1 fixed, and what that cost](fixes-of-release-1-1.md) | 2027-01-06 | In force, as a record of that release |
| [Releases are built by one Go program](packaging.md) | 2027-01-05 | In force |
| [Make every decision about edges at the member](edge-parent.md) | 2027-01-08 | In force |
| [Serve pulls ahead of the disk, in the scheduler's slices](edge-pulls.md) | 2027-01-08 | In force |
| [Decode values in runs, and spend the hub's linger between its slices](decode-in-runs.md) | 2027-01-08 | In force |
| [Let the parent guess what a returning edge lacks](edge-returns.md) | 2027-01-08 | In force |
| [Fold an edge's outbox into an overlay for each key](edge-process.md) | 2027-01-08 | In force |
| [Make an edge's outbox a step function, and give the tablet its recorded steps](the-edge-in-parts.md) | 2027-01-10 | In force |
| [Let an edge promise its next report, and keep the time at which it saved a write](naming-a-cut-edge.md) | 2027-01-10 | In force |
| [Let the first making of an edge's write win](first-making-wins.md) | 2027-01-08 | In force |
| [Have an edge's version list its ancestors](ancestors.md) | 2027-01-09 | In force |
| [Validate a client's patch where it is taken, and price the work first](schemas.md) | 2027-01-08 | In force |
| [Check a provider's token against stored keys, and every concurrent version](sign-on.md) | 2027-01-08 | In force |
| [What a second reading of roles, sign-on and schemas found](access-review.md) | 2027-01-08 | In force |
| [What a second reading of the edges found](edges-review.md) | 2027-01-08 | In force |
| [Keep a digest of a tablet's idempotency keys at the members](tablet-keys-at-members.md) | 2027-01-09 | In force |
| [How a client knows that a member sent an answer](whose-answer.md) | 2027-01-09 | In force |
| [Declarations travel ahead of their records](declarations-ahead-of-records.md) | 2027-01-09 | In force |
| [Keep history at a few members, in tables sorted by key](archives.md) | 2027-01-10 | In force |
| [Undo an author's edits by ordinary writes, planned at an archive](undo.md) | 2027-01-10 | In force |
| [Leave off whatever risks data, trust or a whole read](switches.md) | 2027-01-10 | In force |
| [Settle many conflicts at the replica, and not in the command](resolve-at-the-replica.md) | 2027-01-10 | In force |

## Testing

| decision | date | status |
| --- | --- | --- |
| [Simulate whole clusters under random faults, and keep each bug as a story](simulate-whole-clusters.md) | 2027-01-04 | In force |
| [Play new seeds, by the hundred thousand](fresh-seeds.md) | 2027-01-04 | In force |
| [Never select on a timer that is already due](no-due-timers.md) | 2027-01-04 | In force |
| [Read the core line by line, and show each bug with a failing test](read-then-test.md) | 2027-01-04 | In force |
| [Replace a wrong test with one as strict](replace-wrong-tests.md) | 2027-01-04 | In force |
| [Trace each test that fails now and then](faults-behind-flaky-tests.md) | 2027-01-10 | In force |
| [Count what repair and metadata cost on fake time](costs-on-fake-time.md) | 2027-01-04 | In force |
| [Test what the documents promise to operators](test-operators-promises.md) | 2027-01-04 | In force |
| [Follow the guides as a newcomer, and mend what trips them](following-the-guides.md) | 2027-01-05 | In force |
| [Follow the halved guides with the packaged release](following-the-guides-of-2-0.md) | 2027-01-08 | In force |
| [Break each rule on purpose, and see which test notices](mutation-run.md) | 2027-01-04 | In force, but [fewer mutations](test-tiers.md) have replaced these |
| [Give the tests tiers, and keep 38 mutations](test-tiers.md) | 2027-01-08 | In force |
| [Run the race detector beside the tests, and shard its slow packages](overlap-the-checks.md) | 2027-01-09 | In force |
| [Run a quarter of a million schedules, and every mutation, on the final code](schedules-for-version-1.md) | 2027-01-05 | In force, as a record of that release |
| [Check the promises from outside, on real processes](outside-check.md) | 2027-01-04 | Replaced by [one outside checker](one-outside-checker.md) |
| [Check the new core from outside](check-of-the-new-core.md) | 2027-01-08 | In force |
| [Check queries and edges from outside](check-of-queries-and-edges.md) | 2027-01-08 | In force |
| [Check the speed work from outside](check-of-the-speed-work.md) | 2027-01-08 | In force |
| [Check release 2.0 from outside](check-of-release-2-0.md) | 2027-01-08 | In force, as a record of that release |
| [Check release 4.0 from outside](check-of-release-4.md) | 2027-01-10 | In force, as a record of that check |
| [Check the first part of release 4.0 from outside](check-of-the-first-part-of-4-0.md) | 2027-01-10 | In force, as a record of that check |
| [Check release 2.0 again, after its last fixes](last-check-of-release-2-0.md) | 2027-01-09 | In force, as a record of that release |
| [Check that the new core's tests are as strict as the old](audit-of-the-tests.md) | 2027-01-08 | In force |
| [Late failures of the replica's models, and of a benchmark's verdict](late-failures-of-the-models.md) | 2027-01-08 | In force |
| [Trace the last leads of the new core, and play fresh schedules](fresh-schedules-of-the-new-core.md) | 2027-01-08 | In force |
| [Review travelling holes, the indexes and the engine](review-of-holes-indexes-and-the-engine.md) | 2027-01-08 | In force |
| [Keep one outside checker](one-outside-checker.md) | 2027-01-08 | In force |
| [Test migration on folders that the real programs wrote](migration-fixtures.md) | 2027-01-08 | In force |
| [Check release 1.1 against the list of promises](check-of-release-1-1.md) | 2027-01-05 | In force, as a record of that release |
| [Check release 1.1 again, with cores to spare](second-check-of-release-1-1.md) | 2027-01-05 | In force, as a record of that release |
| [Have independent testers attack release 1.1, and each fix](third-check-of-release-1-1.md) | 2027-01-06 | In force, as a record of that release |
| [Have new testers attack release 1.1 again, and run every test hundreds of times](fourth-check-of-release-1-1.md) | 2027-01-06 | In force, as a record of that release |
| [`split` and `storm` with the default neighbours, on three cores](split-with-default-neighbours.md) | 2027-01-06 | In force |
| [Run the outside check on 50 members with almost no log](fifty-members-with-no-log.md) | 2027-01-04 | In force |
| [Run the outside check on real machines, with real power cuts](real-power-cuts.md) | 2027-01-04 | In force |
| [Try the other promises with a second recording client](second-recording-client.md) | 2027-01-04 | Replaced by [one outside checker](one-outside-checker.md) |
| [Check documents from outside, a field at a time](documents-from-outside.md) | 2027-01-05 | Replaced by [one outside checker](one-outside-checker.md) |
| [Flip bits in the outside check without excusing a write](flipped-bits-from-outside.md) | 2027-01-05 | Replaced by [one outside checker](one-outside-checker.md) |
| [Repeat the checks after the last fixes: the runs before version 1](checks-before-version-1.md) | 2027-01-05 | In force, as a record of that release |
| [Check version 1 from outside, against a fresh list of its promises](check-of-version-1.md) | 2027-01-05 | In force, as a record of that release |
| [Keep the fixes of release 2.0, at what they cost](cost-of-the-fixes.md) | 2027-01-09 | In force |

## Independent reviews

| decision | date | status |
| --- | --- | --- |
| [Have the code reviewed by someone who wrote none of it](independent-review.md) | 2027-01-04 | In force |
| [Second review: pace only recent backlogs, and fold by a durable watermark](review-of-tree-and-backlogs.md) | 2027-01-04 | In force |
| [Third review: share a watch's sync, and bound a bridge's hops](review-of-speed-work.md) | 2027-01-04 | In force |
| [Fourth review: a leaver hands over earlier leavers' edits too](review-of-removals.md) | 2027-01-04 | In force |
| [Fifth review: a member that accepts stale data makes no edit again](review-of-client-and-commands.md) | 2027-01-04 | In force |
| [Eighth review: mend announcements and the copies made by salvage](review-of-announcements.md) | 2027-01-04 | Replaced by [the leaver's own claim](edits-of-the-removed.md) and [copies that carry their originals](salvaged-copies.md) |
| [Attack the newest code before version 1](attack-before-version-1.md) | 2027-01-05 | In force, as a record of that release |
| [Review the tests that changed for version 1, and restore what was weakened](tests-changed-for-version-1.md) | 2027-01-05 | In force, as a record of that release |
| [Review the new logs, repair, forks and salvage, and their pairs](review-of-the-new-core.md) | 2027-01-08 | In force |
| [Review the migration and the two copies of own edits](review-of-migration-and-twins.md) | 2027-01-08 | In force |
| [Review the faster log, links, store and pulls](review-of-the-log-store-and-pulls.md) | 2027-01-08 | In force |
| [Review the lobby, watches, remakings, indexes and the plane](review-of-the-lobby-watches-and-plane.md) | 2027-01-08 | In force |
| [Review salvage in one step, repair by ages, pushes and the last speed work](review-of-salvage-ages-and-pushes.md) | 2027-01-08 | In force |
| [Settle what the reviews of release 1.0 only suspected](suspicions-of-release-1-0.md) | 2027-01-06 | In force, as a record of that release |
| [A second reading of the arguments that no cure is possible](second-reading-of-no-cure.md) | 2027-01-09 | In force |
| [Narrow five excuses of the judges](narrow-excuses.md) | 2027-01-09 | In force |
| [Leads in the API and the tools that led to no fix](leads-of-the-api-and-tools.md) | 2027-01-09 | In force |

## Measuring

| decision | date | status |
| --- | --- | --- |
| [Measure edit-to-everywhere from outside, by watches](measuring-from-outside.md) | 2027-01-04 | In force |
| [Time the system on real machines of one core](real-machines.md) | 2027-01-04 | In force |
| [Let the lab run 600 real members, and report back-to-current](six-hundred-members.md) | 2027-01-05 | In force |
| [Time version 1 on 60, 300 and 600 real members](hollin-for-version-1.md) | 2027-01-05 | In force, as a record of that release |
| [Rehearse release 2.0 on 60 real members](sixty-members-for-version-2.md) | 2027-01-08 | In force |
| [Trace a member's pauses, and its collapse on a full core](pauses.md) | 2027-01-08 | In force |
| [Time release 2.0 against 1.1 and the first working version](three-versions-in-turn.md) | 2027-01-08 | In force |
| [Time release 2.0 on 600 real members](hollin-for-version-2.md) | 2027-01-08 | In force, but [full cores](where-the-time-goes-in-3-0.md) make the tail |
| [Where the time goes in release 3.0](where-the-time-goes-in-3-0.md) | 2027-01-10 | In force, as a record of that release |
| [Where the time goes, with a cursor for each origin](where-the-time-goes-with-cursors.md) | 2027-01-10 | In force |
| [Where the time goes, with packed links and live state deltas](where-the-time-goes-with-packed-links.md) | 2027-01-10 | In force |
| [Where the time goes, with 40 million documents and three indexes](where-the-time-goes-at-40-million.md) | 2027-01-10 | In force |
| [Where the time goes in release 4.0](where-the-time-goes-in-4-0.md) | 2027-01-10 | In force |
| [Time release 4.0 against 3.0 and the first working version](release-4-in-turn.md) | 2027-01-10 | In force |
| [Keep the figures of release 2.0 out of the guide](figures-of-release-2.md) | 2027-01-10 | In force |
| [Run the main job, a rising load and a split from one fill](one-fill-for-a-run.md) | 2027-01-10 | In force |
| [Measure one depot among stand-ins, in place of `rate` and `deep`](stand-ins.md) | 2027-01-05 | In force |
| [Measure against CouchDB, in a way that anyone can repeat](against-couchdb.md) | 2027-01-05 | Replaced by [the comparison of replicas](against-other-replicas.md) |
| [Compare a replica's cost with NATS, PostgreSQL and Valkey](against-other-replicas.md) | 2027-01-08 | In force |
| [Compare with stores in which every site writes](against-multi-master-stores.md) | 2027-01-10 | In force |
| [Time later versions against the first that worked](first-baseline.md) | 2027-01-04 | Replaced by [the baseline among stand-ins](stand-ins.md#the-baseline) |
| [Advise two cores, after the miss on 300 machines](advise-two-cores.md) | 2027-01-04 | Replaced by [the run of 600 members](six-hundred-members.md) |
| [Report every run, with its misses: the results before version 1](results-before-version-1.md) | 2027-01-05 | Replaced by [the run of 600 members](six-hundred-members.md) and [the benchmarks among stand-ins](stand-ins.md) |
| [Report every run, with its misses: version 1 on one machine](results-of-version-1.md) | 2027-01-05 | In force, as a record of that release |
