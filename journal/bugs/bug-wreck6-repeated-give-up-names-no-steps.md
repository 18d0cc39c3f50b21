# Wreck6: A give-up that was killed late did not say what was still due

2027-01-09. Fixed. It was a lead from a model that tested release 2.0.

**How it showed.** The first run had printed nothing, and the second said only that nothing was damaged.

**Cause.** Only the run that gave up printed the next steps.

**Fix.** A run that finds no damage prints them too, if `data.damaged` is there.

**Test.** `give_up.txtar`.

**Cost.** None.
