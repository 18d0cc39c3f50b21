# Check release 4.0 from outside

2027-01-10. In force, as a record of that check.

A model that wrote none of the release read its last changes, and ran [the recorder](../internal/lab/recorder/README.md) on three shared cores, with disks in memory. It wrote the fixes of files below, and nobody else has read those.

## What the recorder now judges

Seals, undo and expiry have keys of their own, and are judged at each survey. To put them in the record would have taught every rule of the judge about writes that no client makes.
Each rule was seen to fail, in a run of under a minute against a program that was broken on purpose.

| the program | the rule that failed |
| --- | --- |
| stores other content than was signed | `seal-not-as-signed` |
| leaves out a key's first seal | `seal-missing` |
| lists some seals twice, and refuses some that it has made | `seal-twice`, `refused-seal-shown` |
| looks for a seal only in the context | `sealed-document-patched` |
| never says `amended` | `amendment-misreported` |
| removes fields as it seals | `unseen-edit-dropped` |
| undoes everybody's values of one field | `crew-undone` |
| keeps the script's increments, or adds them again | `script-not-undone`, `undo-invented`, `undone-twice` |
| restores nothing | `crew-not-restored` |
| restores whatever came later | `undo-brought-back`, only once in that run |
| sweeps with no confirmations | `patch-outlived` |
| takes a later time for overdue, or passes over some keys | `deleted-early`, `never-deleted` |

Two of those programs passed at first. The load had sent its ETags in two pairs of quotes, so it sealed only new documents.

After a lost disk, or a gap that stays, an undo is held only to losing nothing of the crews'. That is most phases of a run with every fault.

The suite's four runs now all save files. With them, the run of lost disks needed 25 rounds to agree, as it did without, and took 18 s longer. That was one run of each.

## What it found

| finding | how | outcome |
| --- | --- | --- |
| If a keeper gave up part way through a file, the sender's call hung until its next start | reading, after a run with every fault failed D77 | fixed, with a story |
| A relayed call was paced by the direct line's round trip, so its file went at 8 kB/s for up to ten minutes | reading, after a run failed D74 | fixed, with a story |
| An index could be copied from before an edit that a state delta removes, and keep its entry for good | reading | its author reproduced and fixed it |
| A start did not sync a sidecar that it relied on, and an erasure did not wait for one | reading | fixed by its author |
| A new member answered `outcome_unknown` | an earlier run | [the judge was wrong](first-start.md#retries) |
| A pass over unsent files rests for as long as it has waited for its workers, up to 17 minutes | reading | open; it only delays a file |
| Two members said `hashes_awaited` to the end of a run, with every member up | the run that failed D77 | open, and untraced |

Both stories of files failed before their fixes. Neither is proved to be its run's cause: five runs that aimed at the second did not repeat it.

These found nothing: the recorder with the sidecar always in use, under power cuts and failing disks; expiry under seventeen kinds of fault; a CSV of 978 awkward documents, exported and imported; and a mirror through a state delta, a full resync, kills of all three sides, and a restore of every member. The packing of repeated values was only read.

## The last runs

Each had `--faults all --archives 2 --expiry`, five members, two edges and a fresh seed. One run draws only about half of the 46 kinds of fault. **Two of the four failed.** None found a lost write or a wrong answer, but a failed run ends without a survey of its last phase.

| commit | seed | pieces of work a second | verdict |
| --- | --- | --- | --- |
| ee415057 | 197086408 | 200 | passed |
| ee415057 | 391501326 | 200 | passed |
| ee415057 | 159130100 | 400 | **failed B8 and B9** |
| 03d942e7 | 530273146 | 300 | **failed B8 and B9** |

- In the third, a member that said `log_unreadable` was asked to leave. It then neither drains nor takes a salvage, so 52 edits stayed in its log. Release 3.0 refuses that salvage too. The runbook now gives the way out, and a story follows it. The recorder's operator does not, so such a run will fail again.
- In the fourth, an archive's three bases had 145 MB of a disk of 256 MB. Its folder was set aside, and the refill did not fit: it said `transfer_too_large`, and waited. An archive leaves room for saves, but not for its member's resync. That is not cured, and the guide now says so.

## The exceptions

No W item has gained a B promise since release 3.0, but two are wider in one case each.

- **W9.** The two lives of a resumed machine may now link and stay unequal for a while, where a state delta used to wait. Fewer of their writes can be lost.
- **W17.** A disk that only *may* have copied a forcibly removed member now waits too. It loses nothing.
- **W32 to W34, D2, D70 and D78** limit only calls that 3.0 lacked. But W33 means that a file can be lost though its author's disk lasts, if every keeper's copy has unnoticed damage in one piece.

## Not checked

The recorder does not judge erasure, totals, CSV, the mirror, settling by a rule, files at edges, tablets, or seals during an upgrade. Overload and the new pacing of links were read, and were not run at any size. Nothing moved a clock.
