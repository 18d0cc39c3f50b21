# Tool4b: Away from the cluster's folder, a forced removal succeeds though it has missed a later namesake

2027-01-09. Fixed. Found by the model that fixed [Tool4](bug-tool4-forced-removal-of-a-namesake.md), as a case that its fix leaves.

**How it showed.** In a test. Asked at a member that knew only an earlier Derby, `depot member remove derby --force` printed `removed derby` and exited with 0. The new Derby stayed a member (D46). Only a note said which one was found.

**Cause.** Without the folder, the command cannot tell this from a repeat of the earlier removal, which must succeed.

**Fix.** The command still shuts out the member that it found, as the guide's step for a theft needs. It then exits with 2, and asks for `NAME@ID`.

**Test.** `cmd/depot/testdata/namesake_elsewhere.txtar`.

**Cost.** A script that repeats a forced removal away from the folder must give the ID.
