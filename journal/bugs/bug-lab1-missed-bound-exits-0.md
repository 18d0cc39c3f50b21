# Lab1: A benchmark that missed the bound on convergence exited with 0

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** `split` took 26.1 rounds among 600 members, printed MISSED, and succeeded.

**Cause.** The bound was treated like the targets for speed.

**Fix.** A figure can be a promise, and a run that misses one fails after it has printed its figures.

**Tests.** `TestOnlyAMissedPromiseFailsARun`, and `TestABenchmarkThatMissesAPromisePrintsItsFiguresAndFails` for the command.

**Cost.** None to a member. Such a run now exits with a failure.
