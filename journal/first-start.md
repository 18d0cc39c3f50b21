# Let a new member prove that it has never answered

2027-01-08. In force.

**The problem.** A new member's disk is empty, like one that has been lost, so it waited for word from every other member. Among 600 depots some are always away.
It was 0 edits behind and answered nothing, and the only way out was a restart with `--accept-stale-data`.

## The options

| option | why not |
| --- | --- |
| `depot member add` marks the folder as new | a copy of that folder is just as new, and the runbook installs from copies |
| the member that admitted it hands out one ticket | that member may be the one that is away |
| the new member writes a roster record before it answers | a member that waits would have to make edits, and a second exchange would have to confirm them |
| peers record a number from its disk | a disk that is rolled back to before its first answer has the same number |
| peers record its first poll | a restart during the first copy, which can take many minutes, would lose the proof |
| **peers record the first poll that it makes with its records in hand** | chosen |

The poll and its echoes were there already. A *debut* is one bit of its nonce, and the testimony is one byte of an echo.
A member learns that it has joined only from its own admission, and so only once it has been filled. Both ways of ending the wait then go by the new poll, and no member echoes that before it has it on its disk.

## Why a disk that has served is not taken for a new one

It answered once a majority had its debut on record, or once all had echoed it, and half at least had it on record: a full disk must not keep a new member waiting. A later wait has another name, since that is drawn in memory. Each way of getting a second majority is closed:

| the second majority would come from | so |
| --- | --- |
| witnesses that have lost their disks | a stale disk records "unknown" for every member that it learns of, and never testifies for those |
| members that have joined since | they were stale disks too |
| a smaller cluster, after removals | the majority is of all the members that there have ever been |
| a founder, which answers with no poll | only an admission by `depot member add` counts |

One member that knows of an earlier debut, or has heard the member answer, is a veto. So is an edit of its own among its records.

**What is left.** An override answers with no majority on record, and a rollback that leaves no trace can take a witness's record. If every member that knows better is then away, a replaced disk is taken for a new one.
A restart in the seconds between the debut and the first answer loses the proof, and the member waits as before. So does every new member once half of all the members that there have ever been are removed.
A replaced disk of a member that once joined polls once more after its copy, which can take a minute among 600.

## Retries

A member that has lost the proof also doubts retries for eleven minutes, as a replaced disk does. A recorded run met that, and its judge took the `outcome_unknown` for a broken promise.
The judge was wrong. Take an image of the disk at that restart, let the member answer and take a write while it is cut off, and put the image back: the disk and every witness's record are then as they were after the restart alone.
`TestANewMemberThatRestartsAfterItsDebutDoubtsRetries` plays both. To trust the disk would spare the first some refusals, and would make the second's write again. So the judge now excuses just this case: a member that has joined, and was restarted before its first answer.

## A replaced disk

It still waits for everyone. Its status has `awaits` and `awaits_since`, and `depot member excuse` takes names out of that wait.
An excuse is kept in memory and ends with the wait, so it cannot outlive its reason as a flag in `/etc/depot.env` can. One whole member must still vouch.

## Figures

`depot-lab bench opening`: five members at 100 edits a second, one of them cut off for 30 s. Three runs each, on four shared cores.

| the new member answers after | median | worst |
| --- | --- | --- |
| before: once the other was back | 31.7 s | 33.2 s |
| after | 5.3 s | 5.6 s |

The stories are in `debuts_test.go`.
