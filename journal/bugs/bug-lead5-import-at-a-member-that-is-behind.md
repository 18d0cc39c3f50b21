# Lead5: An import at a member that was behind doubled a counter

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of earlier testers' leads.

**How it showed.** A count of 10 became 20 once the link healed.

**Cause.** Import wrote whatever its member lacked, and ignored `Depot-Behind`.

**Fix.** It looks at that header before each chunk and after each lookup. It waits for `--retry-for`, and then exits with 5.

**Test.** `TestNothingIsImportedWhileTheMemberIsBehind`.

**Cost.** A depot that is cut off needs `--allow-behind`, without which a member that had lost its only peer could never import.

**Fixed later.** [Lead5b](bug-lead5b-import-just-after-a-cut.md).
