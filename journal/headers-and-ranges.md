# Give each record a header in place of lines of ancestors

2027-01-08. In force.

## The problem

A context that is carried to another depot must replace not only the versions that its reader saw, but all that those had replaced, since the other depot may still show one.
Release 1.1 kept a *line* of up to 128 ancestors in each version until that was stable, and a table of *pending removals* for dots that had yet to arrive. Three things showed that this could not be patched:

- With one member away nothing becomes stable, so every other store grew by 32 bytes an edit: 7.3 times its size after 30 edits a record.
- A line is bounded, so a context from too far ahead had to be refused with 428. Every recorded run met that, after plain kills and cuts.
- Counters were patches too. Each running sum was a version, each set repeated the offsets before it, and a document stopped taking increments at about 56,000 sums.

## The options

The sizes are by arithmetic, for 40 million records, 600 writers and a week's absence. The design was first checked in a throwaway model, on 205,000 histories.

| what a record remembers of replaced versions | size | verdict |
| --- | --- | --- |
| lines of ancestors (release 1.1) | 35 GB after 12 hours, by extrapolation | grows with every edit, and refuses contexts |
| each origin's highest dropped dot, uncapped | 124 GB | a version vector in every record |
| a flag that makes the context the whole clock | on 99.7% of records after four hours | every context is 7.5 kB |
| the newest few dropped dots, and a floor for the rest | 3.0 GB at most | chosen |

## Where the code differs from that model, and why

- **Stamps never fall within an origin, but may repeat.** The model raised each strictly. Stamps are milliseconds and are shown to users, so an origin that makes 3,000 batches a second would have run
  two seconds ahead in every second. An origin has instead passed a stamp only once its last is strictly higher.
- **The kernel applies only a ban of everything.** It cannot look inside a patch, which needs a dictionary. The first plan copied a ban's paths into each version's cut, as 1.1 did, so that the ban could then go.
  That multiplies a megabyte of paths by hundreds of versions, and needs 1.1's pass that reads a record while an edit is applied. Now readers apply the bans of paths, a compaction keeps one while its origin has a live version,
  and a collapse turns it into a cut by number. Cuts by description are gone.
- **A retry's record keeps what the answer adds to the request.** The plan was to keep only the dot, and rebuild the context from the request. But an answer may be a read's context, which no request can rebuild, and a retry is promised the first answer.
  It is kept whole only when it has no horizon, or the request had none.
- **Answers close the gaps between ranges past 64.** The plan stated as a limit that two clients who patch by turns gain a range each time. Release 1.1 promised that such a context stays small. The gaps hold only patches that have been replaced, so covering them takes nothing from anyone.
- **A set leaves out an offset that the record has.** It waits for that offset's writer anyway. Otherwise each set of a counter would carry every run that ever changed it.
- **A partial read does not cover the origins that it left out,** unless one is in gone. By arithmetic, listing all would make the context of `?limit=10` some 14 kB among 600 origins.
- **The queue of tombstones stays,** as a count and to bring on compactions. It no longer removes anything: a tombstone must wait for its whole record, which applying never reads.
- **Amounts in a context are padded to eight bytes.** A token that may only write must not learn a count from a context's length. Release 1.1 padded its limits instead.
- **Markers of empty objects are still thinned,** with the same refusal for the thinning write's own context. Without that, blind `{}` patches would pile up until the document refused them.
  The second refusal, at a depot that lacks the marker, is gone: the ban spares that marker.

## What went wrong on the way

- The LSM tree did not call the merge operator for a key with one whole entry, so nothing would ever have been trimmed from a record at rest. And it gave a compaction the latest metadata, not that of its own tables,
  which would have trimmed a ban whose version was still in a newer table.
- The conflict index counted versions, and so missed a conflict between one patch and a counter. Four seeds of the document schedules found it.
- The first oracle took a watermark to be closed under waits. It is not: it rises an origin at a time.

## Room that is left

A version's flags, a change's and an edit's are variable in length, so a label needs one new bit. No member has the ID 0, so a counter's entry can be keyed by a stream that is no origin.
A batch's hash is now of its encoded bytes, so that a later change can hash it once.

## The order of the work

New records could not run beside renamed forks, copied edits or remnants: a range of dots cannot tell two lives apart, nor span a lost edit, and the old repair kept its removals among the pending ones.
So those were removed first, in b7fbb58e, and their successors were built beside this. The commits between that and the last of the successors do not pass every test.

## The design in detail

This is how it stood on 2027-01-08, shortly before release 2.0.

### Records

Applying an edit appends one merge operand, and reads nothing. A record is the merge of its operands: its versions, and a **header**.

| in the header | holds | merges by | goes |
| --- | --- | --- | --- |
| gone | each origin's highest dot that has been dropped, with its stamp | maximum | once the record is settled |
| floor | the highest stamp that has left gone, which keeps only its newest few entries | maximum | once the record is settled |
| bans | for each path, the dots, stamps or [labels](../internal/edge/README.md) that lose it on arrival | union | once those have all arrived |
| counter table | for each field and origin, a running sum and an offset | the higher counter | never |

- **R29. An operand or a record is *settled* when all its versions are stable, and a merge ignores the gone and the floor of a settled input.**
  Every sound member has those removals already. So a record remembers a bounded amount, however many edits it takes while a member is away.
  A version that a ban or several cuts have emptied stays as a tombstone. Compaction drops a settled record's tombstones, by a watermark that is durable,
  and drops a ban only by the clock of the tables that it is merging.

### Contexts

A tablet writes *y* over *x* at a cut-off depot, travels to the next, and writes *z* with *y*'s context. That depot has *x* and has never heard of *y*.
It must show only *z*, so a context covers all that its versions had replaced.

| a context has | which is |
| --- | --- |
| ranges | for each origin, its dots up to the highest among the versions and gone |
| a horizon | if the record has a floor, all that the replica had up to that stamp |
| exceptions | the versions that a partial read left out. Past 4,096 ranges, one range spans all that an origin has left out |
| needs | the stable part of its ranges |
| bans | those of the record whose versions have yet to arrive. Each counts only at its own paths |
| counts | how much of each running sum it saw |

A member that lacks a context's needs has expired, or its disk has gone back in time. It answers 428 `context_required` until it has caught up.

**The answer to a write** has the request's context, and the range from the origin's previous dot in the record to the write's. If the request had seen everything that lives,
the answer has a read's context. Two clients that patch one document by turns gain a range with each patch. Past 64, an answer closes the gaps that hold only replaced patches.
A retry's record keeps only what the answer adds to the request.

## Details as of 4.0

[The protocol](../docs/protocol.md) leaves these out.

A trimmed record names no dot, so while a member is expired, and after any removal by force, every context also needs the last stable dots of the eight origins that wrote latest. If there are more origins it also names those members, with a count of the stable edits. One that has fewer refuses it.
