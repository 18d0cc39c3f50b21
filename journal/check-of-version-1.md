# Check version 1 from outside, against a fresh list of its promises

2027-01-05. In force, as a record of that release.

Someone who wrote none of the code listed the promises again from the guides, compared the list with what `depot-lab check` judged, and ran it on new seeds.
Conditional writes, copies, the feed and authors had no checker, and no client of the check used them. Each now has one, with doctored histories that make it fail.
They have clients of their own, so the older clients and each seed's faults are as they were. The first run that read the feed found a bug.

The check was [repeated after the last changes](#the-check-repeated), and found six more defects.

## What is promised, and what judges it

| promise | guide | checker |
| --- | --- | --- |
| 1. An acknowledged write is on the disk, and reaches every replica | README | `durability`; that it was synced, only with real power cuts |
| 2. No lost updates | README | `updates` |
| 3. A pinned client reads its writes, and never goes backwards; `session_lost` only after a lost disk | README, API | `sessions` |
| 4. Identical siblings, in one order, within the bound | README | `convergence` |
| 5. Nothing deleted returns, and an expired member resyncs | README | `trimming` |
| All five for each field; a conflict has no winner; a removed element stays removed | documents | the same, and `answers` |
| An increment counts once, until a write that saw it | documents | `counters` |
| A batch or a patch is seen all at once | API | `batches` |
| A retry gets the first answer, under another token too | API | `retries`; the other token is **new** |
| A refused write was not made; bytes and dots are the same everywhere | API | `values` |
| A context works anywhere, at any age; pages and errors have their form | API | `answers` |
| A watch reports every change, or `reset` | API | `watches` |
| The list of conflicts is exact when the status says so | API | each survey; **new** for values |
| `If-Match` and `If-None-Match` order one member's writers, and a tag stands for a context | API | `conditions`, **new** |
| `Depot-Copies` counts disks that hold the write, and the status agrees | API | `copies`, **new** |
| The feed has every edit once, across restarts, or says `position_gone` | API | `feed`, **new** |
| A value names its member and its author | API, security | `values`; `authors`, **new** |
| An empty or old disk catches up first, and a member that is only behind answers | runbook | `syncing` |
| Damage costs some keys for a while, and no write that has a good copy | runbook | `damage` |
| Two releases replicate; a member can go back until it is pinned, and is then refused | upgrading | every checker, under `--upgrade` |
| SIGTERM stops a member cleanly, and none dies by itself | deployment | the run itself |

**Not judged from outside,** and so resting on [the project's own tests](../docs/guarantees.md):

- API: `Depot-Behind`, `If-Match: *`, a write's count of `siblings`, partial reads, digests, a patch's text in the feed, how long the feed keeps edits, the status's counts, limits, and the refusal of bad requests.
- Documents: equal values, an object beside another value, overflow, and the limits.
- Runbook: backups, adding, moving and removing members, full disks, accepting a loss, and machines resumed from a snapshot of their memory.
- Security: all but authors. That is rights, prefixes, revocation, forged contexts, TLS, floods and the rotation of keys.

## Runs on one machine

Each was made once, on 8 cores of a machine whose load average was 20 to 280. A star marks those whose data was in memory, away from the disk that the machine's other work shared.
Faults are kills, cuts, pauses, lost disks (wiped, restored or rolled back) and flipped bits. Rounds are the most that any survey took; a run with `--link-mbit` is allowed more than 20, for its bytes.
`4e97dfb` is the product as it was frozen for the closing checks.

| commit | seed | flags | operations | faults | rounds | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| before `57aa578` | 7001 | 30 s | 54,630 | 5, 10, 2, 7, 0 | 3 | **`feed` and `answers` broken** (1) |
| `57aa578`, before a rebase | 7001 | 45 s | 79,179 | 14, 13, 3, 9, 0 | 5 | all kept |
| `9dd8121` | 7002 | 2 min, `--phase 10s --flips --uncallable 2` | 138,560 | 48, 22, 4, 14, 18 | 29 | **`convergence` broken** (2) |
| `9dd8121` | 7003 | 2 min, `--phase 15s --upgrade --flips` | 129,397 | 80, 29, 4, 13, 19 | 12 | all kept |
| `9dd8121` | 7004 | 2 min, `--phase 15s --link-mbit 10 --uncallable 3` | 153,590 | 46, 30, 7, 26, 0 | 30 | **`syncing` broken** (3) |
| `9dd8121` | 7005 | 2 min, `--members 5 --log-limit 4MiB --phase 12s` | 259,440 | 39, 21, 4, 16, 0 | 3 | all kept |
| `27845dc` | 7006\* | 3 min, `--phase 10s --flips --uncallable 2 --upgrade` | 261,684 | 149, 45, 4, 19, 47 | 16 | **`updates` and `watches` broken** (4) |
| `27845dc` | 7007 | 3 min, `--phase 20s --members 4 --flips --log-limit 4MiB` | 370,941 | 44, 29, 2, 9, 32 | 8 | all kept, but the run failed: with so large a log it reached no partial state delta |
| `27845dc` | 7008\* | 3 min, `--phase 8s --flips --members 5 --log-limit 256KiB` | 508,227 | 59, 21, 2, 10, 36 | 2 | all kept |
| `27845dc` | 7009 | 3 min, `--phase 10s --members 3` | 363,151 | 17, 28, 4, 15, 0 | 8 | all kept |
| `ba7c135` | 7010\* | 3 min, `--phase 10s --flips --uncallable 2 --upgrade` | 327,522 | 173, 42, 5, 17, 62 | 9 | **`feed` broken** (5) |
| `ba7c135` | 7011\* | 3 min, `--phase 15s --members 6 --flips --log-limit 128KiB --link-mbit 10` | 357,728 | 67, 35, 4, 14, 49 | 9 | **`feed` broken** (5) |
| `ba7c135` | 7012\* | 3 min, `--phase 10s --flips --members 6 --rate 2000` | 572,534 | 68, 34, 4, 15, 50 | 7 | all kept |
| `ba7c135` | 7013\* | 3 min, `--phase 10s --members 4 --uncallable 2 --flips` | 407,834 | 40, 26, 2, 7, 27 | 2 | all kept |
| `4e97dfb` | 7014\* | 90 s, `--phase 15s --flips --uncallable 2 --upgrade` | 192,225 | 71, 24, 2, 11, 35 | 0 | all kept |
| `4e97dfb` | 7015 | 90 s, `--phase 15s --flips --members 6` | 202,414 | 26, 18, 3, 7, 25 | 2 | all kept |
| `4e97dfb` | 7016\* | 3 min, `--phase 15s --flips --uncallable 2 --upgrade` | 307,592 | 143, 47, 6, 18, 64 | 7 | all kept |
| `4e97dfb` | 7017 | 3 min, `--phase 15s --flips --link-mbit 10` | 306,683 | 73, 47, 6, 20, 59 | 25 | all kept |
| `4e97dfb` | 7018\* | 6 min, `--phase 20s --members 12 --flips --uncallable 3` | 567,618 | 240, 125, 16, 59, 182 | 7 | all kept |
| `4e97dfb` | 7019 | 6 min, `--phase 20s --members 6 --flips --upgrade --uncallable 1 --log-limit 64KiB` | 703,204 | 162, 73, 8, 29, 103 | 6 | all kept |

A further rehearsal at `9dd8121`, seed 7100, drove nine members by `--urls` with `--memory 2MiB`, killed them all and wiped one: 80,895 operations, all kept.

## Runs with real power cuts

Nine members on one-core machines and the clients on a tenth, with a round trip of 10 ms, 1% packet loss each way, and `--memory 2MiB`, so that the stores flush and compact throughout.
A cut of all nine took them one after another, and none started until all were down. In each run one such cut came while every member was cut off from the others, so that no edit could be synced elsewhere.

| commit | seed | settings | operations | faults | verdict |
| --- | --- | --- | --- | --- | --- |
| `4e97dfb` | 7101 | 190 s, a log of 1 MiB, a retention of 15 s | 293,787 | 2 power cuts of all and 6 of one; 3 partitions, one of them one-way; a disk of 100 operations a second; a wiped disk, named with `--destroyed` | all kept; 22 expiries, 6 full resyncs |
| `4e97dfb` | 7102 | 180 s, a log of 16 KiB, a retention of 60 s | 250,791 | 2 power cuts of all and 7 of one, some a second or less after a heal; 3 partitions, one of them one-way; a pause; a disk of 200 operations a second | all kept; 486 partial state deltas |

A file that was never synced came back empty from 47 of the 49 cuts. The other two were the first on each slow disk, and slowing a disk saves what it holds.
No disk was filled in these runs, and they are not held to the bound on rounds.

## The failures

1. **A page of the feed was not JSON.** The delete of a document whose counter has a running sum is stored as a value, to hold its offset. The feed listed it as a patch with nothing after `"value":`,
   so no reader could ever pass that position. Fixed in `57aa578`, with `TestTheFeedListsTheDeleteOfADocumentWhoseCounterHasGoneOn`.
2. **One survey took 29 rounds, and the bound is 20.** Three members each took about 13 s to install a delta of some 40 kB, and finished within 0.3 s of each other, while their status answered in a millisecond.
   So the shared disk had stalled, as far as the logs can show. [The bound is not promised then](../docs/guarantees.md#what-is-not-promised). Nothing was changed, and the run was not repeated.
3. **A member said `syncing` for half a second with a sound disk.** It had been stopped 12 ms into the run, before its first edit, and R16 makes any start with no edits wait. The checker was wrong.
   It now excuses a founder that has never shown or acknowledged a write, before the first survey (`e84f535`). The same record then kept every promise.
4. **A field showed a value beside the one that overwrote it,** at one member, for under half a second. The patch had the context of the patch before it, and a third edit had already removed the value at its replica, so it did not name it.
   Another seed had shown the same, and `c23e692` had fixed it minutes after this build.
5. **A feed listed the removal of a set's element before its addition,** once in each of two runs. The element had been read at one member, and the context carried to another, which lacked it, and passed on by a patch there.
   The check took any member that returns a context to have all that it names, which a patch does not promise. The checker was wrong, and since `7e8b96c` follows a context back to its read. Both records then kept every promise.

## The check repeated

Counters are now folded, pending removals are on the disk, and an accepted loss is a record. So the promises were listed again, by someone who wrote none of that code, and checked again.
`90195d6` is the product as it was frozen, and `d5b5dd9` adds one later fix, to range repair, which was checked on one machine only. **Every run of those two kept every promise.**
The first table stands, and these promises are added to it:

| promise | guide | judged by |
| --- | --- | --- |
| A fold changes no total, and contexts and `ETag`s from before it still work | documents | the counter client |
| A total is exact, or conflicts with `null`, which takes a lost disk or an accepted loss | documents | the counter client |
| A member can be added or removed under load, and a drained removal loses nothing | runbook | the counter client |
| Accepting a loss harms only the ranges that it lists, or after a failed attempt those that were listed as damaged | runbook | the loss client |
| Afterwards all replicas are equal, even one whose disk is from before the loss | protocol | the loss client |

Both clients were written for this check, use only the API, and are not in the repository. The **counter client** keeps 240 counters and values alive through a whole run, with contexts of any age.
Each write to a counter is a different power of three, so a total says which have counted. The **loss client** does the same among thousands of records, and zeroes nearly a third of most tables at every member.
It then accepts the loss, often while a member is killed, and often puts back one disk from before it.

### On one machine

Columns are as above. Each run shared 10 cores with up to six others, on a machine whose load average was 8 to 260. Seeds 8001 and 8006 were run again only on code with a fix.

| commit | seed | flags | operations | faults | rounds | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| `c514e79` | 8001\* | 2 min, `--members 6 --phase 15s --flips --uncallable 1` | 250,178 | 37, 25, 4, 8, 38 | 0 | **`updates` and `conditions` broken** (6) |
| `d3cd9d0` | 8002\* | 3 min, `--phase 15s --members 6 --flips --upgrade --uncallable 1` | 306,706 | 107, 37, 4, 15, 49 | 7 | all kept |
| `f523c82` | 8003\* | 3 min, `--phase 10s --members 4 --flips` | 469,863 | 42, 28, 2, 7, 28 | 4 | all kept |
| `f887070` | 8004\* | 4 min, `--phase 15s --members 6 --link-mbit 10 --uncallable 2` | 472,115 | 60, 47, 11, 41, 0 | 42 | all kept |
| `a28e78f` | 8005 | 4 min, `--phase 15s --members 8 --flips --upgrade --uncallable 2` | 309,194 | 148, 58, 7, 27, 53 | 9 | all kept |
| `1db1d2b` | 8006\* | 4 min, `--phase 10s --members 5 --flips --rate 1500 --log-limit 128KiB` | 725,087 | 70, 39, 4, 16, 48 | 12 | **`feed` broken** (11) |
| `943b254` | 8001\* | 2 min, `--members 6 --phase 15s --flips --uncallable 1` | 261,307 | 37, 25, 4, 8, 36 | 4 | all kept |
| `943b254` | 8101 | 3 min, `--members 8 --phase 15s --flips --upgrade --uncallable 2` | 332,204 | 129, 44, 4, 20, 68 | 7 | all kept |
| `943b254` | 8102\* | 4 min, `--phase 10s --members 5 --flips --rate 1500 --log-limit 128KiB` | 852,504 | 89, 44, 4, 14, 54 | 4 | all kept |
| `943b254` | 8103\* | 3 min, `--members 6 --phase 15s --link-mbit 10 --flips` | 362,478 | 52, 34, 4, 14, 47 | 31 | all kept |
| `943b254` | 8104\* | 3 min, `--phase 10s --members 3 --upgrade` | 406,042 | 65, 25, 4, 15, 0 | 3 | all kept |
| `90195d6` | 8001\* | 2 min, `--members 6 --phase 15s --flips --uncallable 1` | 239,239 | 36, 25, 4, 8, 36 | 5 | all kept |
| `90195d6` | 8006\* | 4 min, `--phase 10s --members 5 --flips --rate 1500 --log-limit 128KiB` | 732,268 | 71, 39, 4, 16, 50 | 16 | all kept |
| `90195d6` | 8301 | 3 min, `--members 8 --phase 15s --flips --upgrade --uncallable 2` | 271,568 | 113, 44, 5, 19, 50 | 7 | all kept |
| `90195d6` | 8302\* | 3 min, `--members 6 --phase 15s --link-mbit 10 --flips` | 368,204 | 66, 37, 4, 14, 44 | 20 | all kept |
| `90195d6` | 8303\* | 3 min, `--phase 10s --members 3 --upgrade` | 339,238 | 57, 23, 5, 15, 0 | 6 | all kept |
| `90195d6` | 8304\* | 3 min, `--phase 12s --members 4 --flips --rate 2000` | 551,399 | 37, 26, 3, 11, 24 | 9 | all kept |
| `d5b5dd9` | 8001\* | 2 min, `--members 6 --phase 15s --flips --uncallable 1` | 215,867 | 36, 25, 4, 8, 31 | 5 | all kept |
| `d5b5dd9` | 8401\* | 2 min, `--members 6 --phase 15s --flips --upgrade --uncallable 2` | 197,877 | 76, 25, 3, 8, 33 | 5 | all kept |
| `d5b5dd9` | 8402 | 2 min, `--members 4 --phase 12s --flips --uncallable 2` | 221,349 | 21, 16, 2, 6, 17 | 11 | all kept |

| client | commit | runs | operations | faults | verdict |
| --- | --- | --- | --- | --- | --- |
| counter | `c514e79` | 7 | 822,520 | kills, cuts, pauses, lost disks, flips, 27 members added and 27 removed | **a tag was refused in 5** (7) |
| counter | `f887070`, `1db1d2b`, `943b254` | 8 | 1,223,313 | the same, with 51 added and 48 removed | all kept |
| counter | `90195d6` | 2 | 237,316 | 9 kills, 13 cuts, 14 pauses, 13 lost disks, 18 flips, 17 added and 17 removed | all kept |
| counter | `d5b5dd9` | 1 | 79,725 | 3 kills, 8 cuts, 3 pauses, 8 lost disks, 2 added and 2 removed | all kept |
| loss | `c514e79` to `39dcbf0` | 15 | 1,482,266 | damage at every member 62 times | **12 failed** (8, 9, 10); of the other three, only one lost anything |
| loss | `943b254` | 3 | 670,649 | that 35 times, 15 kills during an acceptance, 17 old disks | all kept |
| loss | `90195d6` | 2 | 275,087 | that 16 times, 5 kills during an acceptance, 6 old disks | all kept |
| loss | `d5b5dd9` | 2 | 211,558 | that 8 times, 6 kills during an acceptance, 3 old disks | all kept |

### With real power cuts

Ten members on five two-core machines and the clients on a sixth, with 10 ms round trips, 1% loss and `--memory 2MiB`. The counter client drove five more members on the same machines, and its 130,684 operations kept every promise too.
Each run cut the power of all five twice, one after another in about 3 s. One of those came while each machine was cut off from the rest.

| commit | seed | settings | operations | other faults | verdict |
| --- | --- | --- | --- | --- | --- |
| `943b254` | 8201 | 200 s, a log of 1 MiB, a retention of 15 s | 414,071 | 7 power cuts of one; 3 partitions; a pause; a slow disk; a wiped disk, named afterwards with `--destroyed` | all kept; 20 expiries, 3 full resyncs |
| `90195d6` | 8202 | 200 s, a log of 16 KiB, a retention of 60 s | 261,780 | 7 power cuts of one; 3 partitions; a pause | all kept; 640 partial state deltas |
| `90195d6` | 8203 | 160 s, a log of 1 MiB, a retention of 15 s | 344,882 | 4 power cuts of one; 2 partitions; a slow disk; a wiped disk, named beforehand | all kept; 20 expiries, 3 full resyncs |

A file that was never synced came back empty from 46 of the 48 cuts, and the other two were on the slow disks. Seed 8202 took 31 rounds to agree once its load had stopped, since with so small a log
its members were still trading state deltas. These runs are not held to the bound, and that one would have missed it.

### What it found

6. **A field showed a value beside the one that had replaced it.** A patch removed the value, and another member used that patch's context to write a new one. A third member got the second patch without the first. Fixed in `f523c82`: a patch waits for its writer's earlier ones.
7. **An `ETag` changed with no write,** so `If-Match` got 412. The tag covered a patch that had no field left, and which was later dropped. Fixed in `f523c82`.
8. **Replicas differed under equal clocks after an accepted loss.** The loss had brought back a replaced field. A disk from before it repaired the range, but kept its own note that the field was gone. Fixed in `c4dc85b`.
9. **A counter showed a total that no set of writes gives.** An accepted loss took an increment, a write with an older context replaced it, and the next fold took it off a second time. Since `39dcbf0` such a counter is right or conflicts with `null`,
   but for one known defect. That conflict is common: the two runs of `90195d6` met it 945 times, in 16 very large losses.
10. **An acceptance that failed part way did not say what it had given up,** and the next listed only the rest. In one run hundreds of documents were gone from ranges that the command never named. Since `58172c7` its error names them.
    A member that is killed can say nothing, so the runbook now says to keep the list of damaged ranges.
11. **A page of the feed said that there was no more, and lacked an edit that a read had shown** 9 ms earlier. The edit came in the next page. A write became readable just before the feed's end moved. Fixed in `90195d6`.

The loss client was changed to follow the guides after 9 and 10: it allows `null` in a range that has been given up, and after a failed attempt it counts the ranges that were listed as damaged. So it demands less than it did, and [its review](#the-two-excuses-were-not-approved) refused that.

### Not covered

- All that is listed above as not judged from outside, but for adding and removing members and accepting a loss. So no backup, full disk, forced removal, jump of a clock or snapshot of memory, and none of the known defects was aimed at.
- Folds were seldom seen on the real machines, where the faults left little quiet. No loss was accepted there, and no run had more than ten members.
- The loss client keeps no sessions, watches or feed, and all its members can be called. It holds its load while an old disk returns, and so cannot meet the fourth known defect.

## The two excuses were not approved

A second reader reviewed the changes to the client that checks accepted losses, and **refused both.** So its passes do not show all that it first demanded.

- It allows `null` in a lost range for ever, and checks no number beside it. In three runs, 122 of 588 first conflicts followed no context from before the loss. It should allow one only at the loss, or after such a write.
- After any failed acceptance it excuses every range that had been listed as damaged, even if none was given up. The store records its losses, so the product could list them all, and the demand could be restored.

A wrong number shown alone, and a loss outside those ranges, are still caught. Both shortfalls were listed as known defects.
