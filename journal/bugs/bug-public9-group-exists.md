# Public9: The package's script failed if its group existed

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of installation.

**How it showed.** On a machine with a group called `depot` and no such user, the package was left unconfigured.

**Cause.** The script always had `useradd` make the group.

**Fix.** It makes the group only if there is none, and then the user in that group.

**Test.** `TestThePackagesScriptUsesAGroupThatExists`.

**Cost.** None.
