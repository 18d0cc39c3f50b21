# Narrow five excuses of the judges

2027-01-09. In force.

**The problem.** Five rules let a judge or a member pass over something, and each was wider than its reason. A model looked at what each covers, and cut it down.

| excuse | without it | now |
| --- | --- | --- |
| `excuseUnjudgedContexts`, once `excuseCarriedContexts` | Schedules of reverts lose writes to [Resumed2b](bugs/bug-resumed2b-context-that-nobody-can-judge.md) | `metUnjudgedContext`. It no longer covers a write from before the snapshot, a context that was refused or was used at the machine, or a ban that is only passed on. The lost write's own removals still count |
| `lostHere` | None of 300 random schedules met it, but a member may refuse such contexts (W24) | Only while the disk is one that was rolled back in place, or was told to answer early. A copy, a backup or an empty disk ends it. A peer's context must name an unstable edit |
| `Explained`, in the model of transfers | A wiped depot refuses a context of its earlier disk. That took more than the usual 60 histories to show | Only the origins of its earlier disks, as a member's folder has them (D3) |
| `forgetAsideInWatch` | The judge fails a watch that is rightly sent a record without a write that was set aside (W27), as in [Regain1](bugs/bug-regain1-judge-owes-a-watch-a-write-set-aside.md) | Once for each watch, key and write |
| `excusedKeeper`, for a keeper with a route and no link | Two members behind NAT wait for good | Gone, with [Line1](bugs/bug-line1-keeper-that-cannot-be-called.md) |

**What they hid.** The first hid [Thaw1](bugs/bug-thaw1-removal-meets-the-other-life.md), which now has an excuse of its own, `hasTwin`. The last hid Line1.

**Checks.** With the narrow excuses and without Line1's fix, 3,000 schedules of reverts had one loss. That was troubled seed 1014, in which a state delta passed a keeper that was in reach only through others. It passes with the fix.
Then 2,000 fresh schedules of reverts passed, as did five plays of the suite's own, about 1,400 of six other families, 700 histories of transfers, and three recorded runs with `loss,logloss`.

**Narrowed again, 2027-01-10.** `hasTwin` exempted every write whose dot another life had given to the same key. As `twinWasReplaced` it also needs an edit of another origin that had seen the twin, which is what Thaw1 takes.
In 750 schedules of reverts it exempts 656 writes, where the former rule exempted 2,910, and all passed.
