# Renew dictionaries, and drop one after looking for its uses

2027-01-10. In force.

**The problem.** A [dictionary](encode-once.md) is made of phrases from its sample, and was a permanent record. After 30,000 exams had been deleted and trimmed, the names and telephone numbers of all 40 inspectors could be recovered at every member, at a new one, and from a new backup.

## What a dictionary may learn

Bytes for each value, from a trial of each way of training:

| | 3.0 | **trained again on live values** | only words that are in 5% of values | only the structure | no dictionary |
| --- | --- | --- | --- | --- | --- |
| the lab's values | 59 | **60** | 60 | 84 | 252 |
| the lab's patches | 20 | **20** | 24 | 24 | 60 |
| Debian's packages | 39 | **39** | 63 | 90 | 197 |
| botocore | 53 | **53** | 87 | 108 | 198 |

Both cautious trainings cost up to twice the bytes, still learn the names in a set, and remove no dictionary that is stored already. So dictionaries are renewed.

## The renewal

The trainer walks its store for an even sample, adds some recent writes, and keeps only what a reader can still see. It declares the successor, and then retires **every** other dictionary.
To retire one alone would recode its values with a dictionary that had been trained on another kind. A dictionary that merely beats the last retires nothing, and starts no pass.

- A dictionary lists 32 of its sample's keys, and is due once half of those are deleted. One from level 3 lists none, and is due at once.
- Its age is that of its file at the trainer, which no other member's clock can change.
- **In a queue, half of every sample is soon deleted,** and each renewal costs every member a pass. So the wait for an early one doubles with each retirement of the last 30 days.

A retirement replaces the record's value by a word, for good. We first meant to delete the record. But a member declares again a dictionary whose record it has lost, and could not have told a loss from a delete. Nor could it have told a hole from one, and would have recoded its whole store with no dictionary.

## The drop

A batch's hash covers its bytes, so an expired member's edits cannot be recoded on their way. They may name a dictionary that every other member dropped months ago.

| option | why not |
| --- | --- |
| Keep it until every member, even an expired one, has recoded | One lost depot keeps the names everywhere. An old backup or disk image still needs another way |
| Count its uses in each table and log file | Two formats change, and one path that copies a value and is overlooked loses data |
| Send it with every offer and range | 100 kB more for each, on lines where that takes minutes. A replay would need something else |
| The returning member declares it again | It learns of the retirement only from its resync, and its own edits must not wait for that |
| **Refuse the value, borrow the dictionary, and look before dropping** | Chosen |

Everything that enters the log or the store passes `Dictionaries.Admit`: a write, a delivery, a collapse, a state delta and a repair. For a live dictionary that is one comparison. A refused batch is simply dropped, and anti-entropy brings it again once a neighbour has lent the dictionary.

A member waits until the retirement is stable, so that a depot which is only cut off costs no second pass. After the pass it reads its store, rewrites any partition that still names the dictionary, and from then on leaves it out of backups and state deltas.
It then reads its log, and removes the files if there has been no use meanwhile. Any other folder in its data folder, such as a store that was set aside, keeps them. A borrowed dictionary costs only those readings, and the partitions that its values fell in.

**What it costs.** By `BenchmarkRenewal` in `lab/seed`, on an overloaded machine, the pass takes 16 to 25 µs for each record, and the reading after it 2 to 3 µs. The store grew by 1% to 2%.
Members hold different envelopes for one value, so from level 4 a digest must decode. A value that never decodes cannot be recoded, and keeps its dictionary until it is replaced.
If a member loses both files and no neighbour still has one, those values are lost, and peers take no state delta from it until they have been replaced.
