# User1: Resuming a watch after a lost disk ended a new client's session

2027-01-09. Fixed. Found by an independent tester, a model, that was trying to break this round's fixes.

**How it showed.** A mirror started again, watched from its saved ID, and got `reset`. Its scan, and every later call, got `session_lost`, in Go, Python and JavaScript.

**Cause.** The fix of Client13 took a session from every event's ID. But `ready` only echoes the ID that was asked for, which was of the lost disk.

**Fix.** Only a `change` gives a session, since no other event shows data.

**Test.** `sessions` in `TestEveryClientPassesTheSuite`.

**Cost.** None.
