# Ancestors3: A write that resolved a conflict forgot the values before it

2027-01-05. Fixed. Its cure has since been replaced by [that of C14](bug-c14-older-value-shows.md). Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** [C14](bug-c14-older-value-shows.md) after only two overwrites, if the second also replaced a write that had no context.

**The cause.** The cure of [Ancestors2](bug-ancestors2-inherited-too-much.md). When a flush folds a write with a parent that is no heir, that write stops inheriting, even from its other parents in older tables. A parent with no line at all counted as such.

**The fix.** A parent with no line adds nothing, and so stops nothing.

**The test.** `TestADeleteHidesTheValuesBeforeAConflictWithAWriteThatHadNoContext`.

**The cost.** None.
