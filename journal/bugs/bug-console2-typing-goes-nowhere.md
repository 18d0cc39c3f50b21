# Console2: Typing went nowhere after another depot's edit

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of the console.

**How it showed.** A user clicked into a field. Another field changed before they typed, and their typing was lost.

**Cause.** The form followed the replica until the first keystroke, and each change built it again, without the focus.

**Fix.** Entering a box holds the read that is on the screen, as typing does. The test first focused the box from a script, and failed with the fix: a headless page sends no focus events until it has been clicked.

**Test.** `TestABoxKeepsTheFocusWhenItsRecordChanges`.

**Cost.** After a click in a box, a change shows as the notice that offers to load the latest.
