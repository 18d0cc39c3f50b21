# Wreck5: A restore that was killed refused to run again

2027-01-09. Fixed. It was a lead from a model that tested release 2.0.

**How it showed.** The second run said that the folder "already holds a replica".

**Cause.** Any store refused a restore, even the part of one that a start would clear away.

**Fix.** A restore clears such a store too. If a backup of 1.x was killed at its very last step, the next run still asks for `before-2.0` to be moved away.

**Test.** `TestARestoreThatWasKilledCanBeRunAgain`.

**Cost.** None.
