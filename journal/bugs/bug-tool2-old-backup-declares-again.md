# Tool2: An old backup brought back a deleted schema and a lifted block

2027-01-09. Fixed. Found in this round by an independent tester, a model, in the area of the operator's tools.

**How it showed.** After a give-up, the salvage of an older backup entered both again, with no warning.

**Cause.** In a range that was given up, any live declaration of a folder was entered unless it granted something, though the cluster had had that version and may have deleted it.

**Fix.** It is left out, and a warning gives its text, as for a role.

**Test.** `TestAFolderFromBeforeAGiveUpDoesNotBringBackALiftedBlock`.

**Cost.** After a give-up the operator must declare schemas and blocks again, even from a current folder. Issuers are suspended meanwhile if blocks were lost.
