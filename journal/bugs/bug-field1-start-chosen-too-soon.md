# Field1: The test of a run across machines failed on a starved machine

2027-01-09. Fixed. Seen in an earlier run of the suite, and traced by a developer, a model.

**How it showed.** `TestARunAcrossMachinesGoesThroughEveryStageFromOneFill` had failed once. Six copies of it on one busy core all failed, with "the warm-up ended 6s ago".

**Cause.** The start of a run had to be chosen before its members were launched. The test allowed them seven seconds, and they took thirteen.

**Fix.** A run with no `--start` says when its members serve, and waits to be given the start. The test's rates, durations and checks are unchanged. The loads must still start within seven seconds.

**Test.** The same test. Four of the six starved copies now pass. In the other two the run ended, but edits took up to 13 s to spread, and the report had no figure for the p99: real processes still need some share of a core.

**Cost.** None.
