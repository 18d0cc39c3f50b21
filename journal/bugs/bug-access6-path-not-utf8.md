# Access6: One malformed push stopped every tablet

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of access.

**How it showed.** A push had an offset whose path was not UTF-8. No tablet that held the key could sync again (D68).

**Cause.** `checkWrite` asked only that a path begin with a slash.

**Fix.** The push is refused. A parent leaves out any such offset that is stored already, since it hides no increment.

**Test.** `TestAMemberMakesNoPushThatATabletCouldNotRead` draws 600 odd pushes, and checks all that a pull then sends.

**What is left.** [Lead18b](bug-lead18b-a-stored-label-blocks-a-tablet.md) is open.
