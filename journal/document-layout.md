# Store a document as its patches

2027-01-05. In force, but counters are now [in the header](headers-and-ranges.md).

**The problem.** Siblings hand the hard part to every application. In a trial, York replaced the brake pads while Leeds, cut off, marked the wagon stopped.
Taking the first sibling, taking the latest, and merging the two objects each lost one of those edits, and a removed part came back.
Fields had to merge by themselves, exactly, after any outage, and without a second protocol to get right.

## Options

The model is an observed-remove map of multi-value registers (Almeida et al., *Delta State Replicated Data Types*), on the replica's one clock. What was left to choose was the layout.
Only the last of these was built, so the others have reasons and no figures.

| layout | why not |
| --- | --- |
| A key for each field | The rules would need no change. But a read is a scan, each field repeats the key and a dot, and removing an object must name fields that this replica may lack |
| One merged value, with a dot on each field | Every replica must read, decode and rewrite the document for each patch. Edits would no longer be applied blind |
| A vector on each field | It grows with the writers, which is what dots are here to avoid |
| **The patches themselves, as the versions of one record** | |

## The choice

A version is one patch, as it was written, with one dot. Each field that it wrote is a part. A later patch cuts the parts that it overwrites, and a version with none left is removed (R20, R21).

The origin has read the document, so it names parts by number, in a bitmap. The store folds those bitmaps without looking at any JSON. So logs, links, state deltas,
trimming, repair and backups carry documents as they do values. A replica that lacks a version which the context has seen cannot number its parts, and names paths, which readers apply.

## What it costs

- The merge is paid at each read, and by the origin of each patch. It is not paid by the other replicas.
- A patch stays whole while any of its fields lives. One small field can keep a replaced photograph on the disk, so replicas rewrite such versions with the dead values left out.
  Most replicas never read a given document, so they choose what to look at by lot, and large patches more often.
- A context has a dot for each live patch, where a plain value's has one for each sibling.
- Whether a record has a conflict is known only by merging it, which makes [a sweep for conflicts](conflict-index.md) dearer than for values.

## Making the merge cheap

Merging was a fifth of a member's processor time. Three things were done, and a fourth was not.

- **The JSON library checks a patch whole,** and a small scanner then finds its fields. With nodes allocated together, `BenchmarkRead` went from 17 µs and 170 allocations to 7 µs and 23. The scanner agreed with the parser before it on 850,000 fuzzed inputs.
- **A read hands its merge to the patch that follows at once,** through a table of 16. A crew that thinks for a minute first gains nothing.
- **A digest makes no contexts.**
- **A digest of the stored patches** would be ten times as quick, as it is for values. But replicas collapse patches when they like, and whether a record shows a document is known only by decoding it.

Half of what is left is decoding, mostly of hot documents, which keep a patch for each depot that has incremented their counter.

These are single runs with 40 million records, at half the standard rate and before compaction had settled, on 32 cores that others were using:
`depot-lab bench depot --members 6 --rate 12500 --own-rate 150 --settle 0 --warmup 60s --duration 2m`, with and without `--documents`.

| | edits a second | µs an edit | data folder | wire bytes an edit | the final check |
| --- | --- | --- | --- | --- | --- |
| values | 12,506 | 26.0 | 3.87 GiB | 77.7 | 113 s |
| documents, overloaded | 11,013 | 19.0 | 3.65 GiB | 52.1 | 758 s |
| documents, stopped before the check, with the time taken from the kernel | 12,470 | 23.6 | 3.75 GiB | | |

Documents are not cheaper: a member on a fuller machine wakes less often, and that outweighs the difference. In the last run's profile merging was 12% of the member's time.

## How it is checked

A slow model keeps every patch and all that each had seen. The merge is held to it in `internal/document`, and real replicas are held to it in the fault schedules, of which a sixth have rotting disks.
With one writer, the result is compared with another implementation of RFC 7396. Each of R20 to R23 has [mutations](../docs/testing.md#mutations): all 13 were caught, 12 of them by a schedule. 3,000 schedules of documents passed, from seed 1000. And `depot-lab check` judges [each field from outside](documents-from-outside.md).

## The design in detail

This is how it stood on 2027-01-08, shortly before release 2.0.

A [document](../docs/data-model.md) is an ordinary record, under a key prefix of its own. Each of its versions is one patch, with one dot, kept as it was written.
Each field that the patch wrote is a **part** of that version. A read merges the parts that are left. So a field has no vector,
a patch is applied without reading the record, and nothing that logs, stores or sends a document looks inside it.

- **R20. An edit may cut some parts from a version, and every rule holds for each part as for a version.** Cuts of one version add up, in any order. An edit drops each version that has nothing left.
  A state delta sends the cuts of the versions that the asker has, and the asker adds them to its own (R7).
- **R21. A patch cuts the parts that its context had seen, at the paths that it names.** A value or a null takes all that is inside its path, and an object only what is at it.
  A replica that holds a version names its parts by number. One that does not bans the paths (R4), and readers apply those.
  An object with nothing inside leaves a marker, so an emptied set is still `{}`. A patch cuts all but 16 of the markers there that it has not seen. Its own then stands for those, so its context is refused if it would remove the object.
  A `$max` or a `$min` is a part that replaces nothing by its context. Of the parts with its path, operator and type it cuts all, seen or not, but those with the best two values that beat its own. A read shows the best.
- **R22. An origin's increments of a field are one running sum in the counter table.** An edit that only increments makes no version, and waits for nothing.
  So a counter has one entry for each origin that has changed it, however long the watermark stalls.
- **R23. A write that replaces a counter leaves offsets: the amounts that its context had seen.** The total adds each sum less its offset, wherever the sum is the later. The write waits for the unstable sums that its replica had, and for no others, so an offset may arrive before its sum.
  **A write replaces just what its context saw, or is refused.** An offset cannot take one increment from a sum without the earlier ones, so the context of an increment cannot replace a sum that has others which it had not seen.
  A context has room for some 23,000 amounts. Past that it names those that are likeliest to change, and has a **summary** of the rest: the time of each member's last, by which a write finds them in the record, and a digest that must still match.
