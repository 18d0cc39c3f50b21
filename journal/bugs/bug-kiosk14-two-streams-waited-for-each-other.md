# Kiosk14: An edge's two streams waited for each other after their home lost its disk

2027-01-10. Fixed. Found by an independent tester, a model. Release 2.0 has it too.

**How it showed.** A linked edge kept five writes pending until it was restarted, and gave no reason (D64, D67).

**Cause.** A stream noted what its next write followed. When its receipt went back, it kept that note for an earlier write, which the other stream needed.

**Fix.** The note names its write, and holds only while that is the next. Clearing it when the receipt goes back would race with a push that is under way.

**Test.** `TestAStreamThatGoesBackDoesNotWaitForWhatItsLaterWriteFollowed`.

**Cost.** None.
