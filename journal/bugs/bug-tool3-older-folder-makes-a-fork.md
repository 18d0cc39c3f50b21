# Tool3: An older folder made a sound one pass for a fork

2027-01-09. Fixed. Found in this round by an independent tester, a model, in the area of the operator's tools.

**How it showed.** Two sound folders in one run were taken for a resumed machine, and nothing was entered.

**Cause.** Nobody could judge the end of one member's origin in another member's folder. That was doubted only because the run also had a folder of the origin's member.

**Fix.** An origin that cannot be judged is doubted only if its own member's folders cannot be linked to the cluster.

**Test.** `TestAnOlderFolderThatNobodyCanJudgeMakesNoForkOfASoundOne`.

**Cost.** A second life that only another member's folder has, and that no hash shows, now needs `--forked`, as it does when that folder is salvaged alone.

**What is left.** No program could do without `--forked` there, since with no hash a second life's write looks exactly like one that the cluster has had and deleted, and the folder keeps it for the run that the runbook asks for.
