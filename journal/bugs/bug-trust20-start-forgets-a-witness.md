# Trust20: A start made a new member no copy again

2027-01-06. Fixed.

Found by an independent tester of the fixes for Trust15 and Removals2.

**How it showed.** Crewe was away, Leeds had reported Derby's admission, and York counted Derby as a copy. Leeds went away and York was restarted. Writes that asked for two copies then got 202 until Leeds was back.

**Cause.** The fix for [Trust15](bug-trust15-copy-on-an-unknown-member.md) brought it in. It went only by reports that the running process had heard.

**Fix.** The node state remembers each such member's *witness*. That stands until the witness is removed, or says that it is waiting, as an empty disk does.

**Test.** `TestAStartRemembersWhoHoldsAnAdmission`, in both formats.

**Cost.** One optional field in the node state, for each member that the identity does not list. Release 1.0 passes over it.
