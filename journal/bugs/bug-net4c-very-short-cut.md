# Net4c: A cut of two or three rounds threw a transfer away

2027-01-09. Fixed. Found by the model that fixed Net4b, as a case that its fix left.

**How it showed.** In a test, 8 of 9 such cuts made a resync begin again, if they came just as the asker's patience ended.

**Cause.** The line was back before the asker had finished checking it, so the failed call was charged to the sender.

**Fix.** The asker judges the call after that check, and any silence of a round and a half during it excuses the sender.

**Cost.** A stalled asker looks at its line eight times a round. A sender that stays out of reach while others answer is still left, as it must be.

**Test.** `TestAResyncIsNotGivenUpAsItsOwnLineIsCutAgain`.
