# Forks8: Ordinary faults were taken for a resumed machine

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

[Keeping what nobody can compare](bug-forks1-trail-out-of-reach.md) brought deleted values back, and counted increments twice, where no machine had been resumed. Random schedules of damage and old disks showed it, once their trails were short:

- An image of a linked member was put back past the trails. The first cure caused [Forks6](bug-forks6-resumed-and-cut-at-once.md), and the member now waits for evidence or for the operator.
  It covers a false sync too, as `TestAFalseSyncOfALinkedMemberBringsNothingBackPastTheTrails` shows.
- Damage had hidden where a log ended, so it was kept. Each start went through it again, and one past the trails found that the cluster had more of its origin. The member now records what a recovery has finished with, and takes a log that release 1.0 had caught up after for such a one.
  `TestADamagedLogThatIsKeptBringsNothingBackPastTheTrails` shows it.
- The member's own store had more than such a log was known to have held. What the store had then is no longer doubted in recovery. `TestADamagedLogThatIsBehindItsStoreBringsNothingBackPastTheTrails` shows it.
- An origin had ended, and been retired, just where the disk had it, as after any stop. Its last hash is now kept for good. If it has none, as in format 1, the operator is asked.
  `TestAnImageOfAStoppedMemberBringsNothingBackThoughItsOriginHasBeenRetired` shows it.

It costs two small fields of `standing.json`, which release 1.0 passes over and drops.
