# Delete an overdue document only once every member has stopped patching it

2027-01-10. In force.

**The problem.** Permits and readings must go when their time is up. An ordinary delete that met a concurrent extension left the permit as `{"expires": "2028-01-01"}`, with no other field.
It must keep up with 5,000 new readings a second, for under 5% of each other member's core.

**The decision** is [five rules](../internal/overdue/README.md). One member writes a cutoff, by which all refuse patches, hears from each that it has that, and then makes ordinary deletes. The merge, the clock and the watermark are as they were.

| option | why not |
| --- | --- |
| Each member hides or drops by its own clock | Replicas, indexes and digests would disagree, and one fast clock would empty a depot |
| Each member deletes | 600 deletes for each document |
| An extension rewrites every field | It makes false conflicts, and brings back removed elements |
| Wait for the watermark alone | One that is taken from a peer does not show that the members' earlier edits have arrived |
| Poll by the members' reports, as a salvage does | That poll has one user at a time, waits for expired members too, and has all 600 report twice to all. A call to each costs the others two handshakes, and can check the cutoff itself |
| List the overdue keys before the wait | A list is bounded by memory, so a cluster that always has some depot away would delete one list for each absence. A table of touched hashes lets the walk come after the wait, and have any length |
| Tell a touched record by its dots, with no table | A patch that only removes leaves a tombstone, which may be trimmed before another member's patch arrives |
| Keep the cutoff among the declarations | Each sweep would send them all to every edge again |
| Hold a cutoff that takes half of the prefix, in case most clocks are fast | It would stop every prefix of short lives, and pass a leap that takes 49%. Members count the time by their monotonic clocks instead, and a leap of over an hour is not believed |
| Go by the slowest clock | One flat battery among 600 would stop it |
| At most 500 deletes a second | A tenth of what arrives. The limit is 10,000, so a backlog shrinks as fast as it grew |
| Find the overdue by an index | Not built. It would spare the sweeper its walk, and cost every member the index's upkeep |

**The cost.** [This program](paths/expiry-cost.py) runs three members on a core each. A backlog of 300,000 readings went in 33 and 35 s. Each delete cost the sweeper 57 µs, and each other member 10 to 11 µs, with its trimming and compaction.
That includes a compaction of the whole store once it rests. Under a steady 5,000 readings a second, with a grace of 30 s, it kept up: 265,000 to 342,000 documents were left at the end of each window of 90 s.

| share of one core | no expiry, three windows | the first window with one | the next four |
| --- | --- | --- | --- |
| a member that only receives | 3.0 to 3.4% | 9.9% | 6.0 to 7.0% |
| the member that takes all the readings | 15.0 to 17.3% | 24.1% | 21.1 to 22.7% |
| the sweeper | 3.1 to 3.7% | 34.7% | 30.3 to 39.4% |

So a member that receives pays 3 to 4%, within the target. **It is missed at first,** at 6.5%: the deletes bring on [renewals of the dictionary](renewing-dictionaries.md), which were a third of that member's time in a profile of such a window, and which then grow rarer.
**It is also missed at a member that takes all 5,000 readings itself,** at about 5.5%, for a reason that we have not profiled.
The windows are of one run each, on a shared machine, with the data in memory and no index. Two earlier runs' first windows gave 8.8 and 8.9% at the receiver, and a third 11.2%.

Neither a sweep among 600 members nor a prefix of millions has been measured. Each sweep reads its whole prefix, so with tens of millions the delay will pass ten minutes.

**The checks.** Stories play each fault with whole members in the simulator. Random histories have four members, cuts, power cuts, lost disks and wrong clocks, and a judge that knows only what crews were told and the true time.

| broken rule | histories that fail, of 6 | as |
| --- | --- | --- |
| the sweeper's own clock decides | 4 | an early refusal |
| a leap is believed | 5 | an early refusal |
| no grace | 6 | an early refusal |
| no refusal of patches | 5 | a gutted permit |
| no wait for a member that is away | 6 | a gutted permit |

They do not notice if touched documents are deleted too, so that rule has a story, as do the wait for late edits, the drafts in progress and the state delta. With no rule broken, 100 histories passed.

**What we had missed.**

- A large patch is drafted without the write lock, so one could be judged before its member confirmed, and made afterwards. A confirmation now fails every draft in progress, which then begins again.
- The count of the time first followed the clocks down. In a cluster of two, one slow clock that was put right would then have looked like a leap.
- The rest between sweeps first grew with the time spent on drafting deletes, so sweeps drew ever further apart under a steady load.
- In 2 histories of 120, one round of calls met a clock that was ten minutes fast, and then others that had leapt by years. Most answers were then fast, and the least of those by under an hour, so it was believed. That is the stated limit (W34), and the histories now keep the two faults apart. To close it, the count would have to survive every member's restart.
- The judge once read a member's clock after its records, and took a permit that had just arrived for one that had gone.

**What it costs otherwise.** With nothing declared, a patch takes a few atomic loads, which we have not timed, and a member one more in each round. Under a prefix that has a cutoff, an addition to a large set reads the whole document, as it does under a schema.
Each name that has ever been declared leaves one record of about 150 bytes.
