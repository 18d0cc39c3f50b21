# Stranded14: a second life is recovered again once the first has been retired

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** A resumed machine's damaged log had been recovered under its origin's twin, and was kept for its unreadable edits. After the origin's retirement and a restart, the members did not converge.

**Cause.** The log's next batch had the dot after the first life's last, and only that life's digest had shown it to be of another. A retired origin has no digest in memory, so the batch was put back again, as itself, on the end of the first life.

**Fix.** A batch that has come under the twin's name, with its mark, is of another life though the replica does not cover its own dot.

**Test.** `TestASecondLifeIsNotRecoveredAgainOnceTheFirstHasBeenRetired`.

**Cost.** None.
