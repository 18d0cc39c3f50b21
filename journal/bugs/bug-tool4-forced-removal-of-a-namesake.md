# Tool4: A forced removal found an earlier member of the same name

2027-01-09. Fixed. Found in this round by an independent tester, a model, in the area of the operator's tools.

**How it showed.** Asked at a member that had not heard of the new Derby, `depot member remove derby --force` succeeded and wrote nothing. The thief stayed a member.

**Cause.** The command looked at the identity in the operator's folder only if the name was unknown.

**Fix.** It refuses the name, and asks for `NAME@ID`. The first fix removed that member whenever its ID was not listed, which caused [Member1](bug-member1-forced-removal-of-a-replacement.md). If it removes nobody new, it says which member it found.

**Test.** `cmd/depot/testdata/removed_namesake.txtar`.

**Cost.** None. Without the folder the command cannot know of the later member, and only gives that note.

**Fixed later.** [Tool4b](bug-tool4b-namesake-without-the-folder.md).
