# User6: A long poll kept a large event from five watches

2027-01-09. Fixed. Found by an independent tester, a model, that was trying to break this round's fixes.

**How it showed.** A page had five watches, and followed the feed with `waitMs`, at 512 kbit/s. An event of 100 kB had not arrived after 30 seconds and 1.8 MB.

**Cause.** The fix of Public8 had a waiting call ask for room twice a second, and each watch then hung up in the middle of its event. A page cannot tell a call that lacks a connection from one that the member holds.

**Fix.** A watch finishes the event that it has begun before it hangs up. A call also doubles its wait after each time that it asks.

**Test.** `TestAWatchFinishesItsEventBeforeItMakesRoom`.

**Cost.** If every watch is in the middle of an event, a call waits for the first to end. Five watches still reconnect five times during a quiet poll of 20 seconds.

**Rejected.** If long polls never asked, six watches would starve one. A write that waits for copies would still have cut events short, too.
