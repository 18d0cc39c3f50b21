# Van2: A spare brings back a record that its edge deleted

2027-01-09. Fixed. Found by a model that tested the fix of [Edge14c](bug-edge14c-delete-lost-with-every-member.md), which had caused it.

**How it showed.** After a backup an edge wrote a key, a member replaced the value, and the edge deleted it. Every member was restored, and the first value came back for good (B10, D64).

**Cause.** Both spares were sent again, and the delete named only the member's lost version.

**Fix.** That of [Audit1](bug-audit1-what-a-lost-edit-had-replaced.md): the delete also names what that version had replaced. [Audit1b](bug-audit1b-ancestors-after-a-comparison.md) is the case in which the edge cannot.

**Test.** The scene Van2.

**Cost.** Only Audit1's.
