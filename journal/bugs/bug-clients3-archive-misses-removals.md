# Clients3: The example archive missed some removals

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** `who` did not report a part that went with its wagon, or with `{"parts": null}`.

**Cause.** It looked only for patches that name the part.

**Fix.** It goes through the edits in order, from the wagons as it first found them.

**Test.** `changes.txtar`, in `TestScripts`.

**Cost.** `who` reads every edit in Python. The feed does not say what a removal had seen, so one that was concurrent with the fitting is reported too, though the part survives it.
