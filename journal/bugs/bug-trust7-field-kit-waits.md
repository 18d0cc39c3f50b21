# Trust7: The lab's field kit waited for every machine

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

The kit installs each founder from a copy, so since [P14](bug-p14-disk-with-no-trace.md) each waited for two reports from every other. Among 600 that is longer than the minute which the recipe allows, and one lost machine stopped the whole run.

A run now makes each member's first start with `--accept-stale-data`, since it has just filled that folder. `TestARunGoesOnWithoutItsFirstMachineAndTakesInALateOne` shows it. It costs nothing.
