# Shunt6: A restart stopped an edge whose former disk had written at a cut-off parent

2027-01-09. Fixed. Found by an independent tester, a model. The fix of [Vow1](bug-vow1-greeting-ends-with-one-parent.md) had caused it.

**How it showed.** An edge was refilled with `--accept-stale-data` during a cut, and later restarted. It refused every call until the cut healed.

**Cause.** The other parent's receipt made it distrust its disk, and no parent had both that receipt and its clock.

**Fix.** Another parent's receipt only puts retries in doubt.

**Test.** `TestAnEdgeThatWasRefilledAcrossACutAnswersAfterARestart`.

**Cost.** Each start during that cut puts retries in doubt again.
