# Signal12: A tablet emptied a batch, and sent again the put that it had deleted

2027-01-09. Fixed. Found by an independent tester, a model.

**How it showed.** While a member was down, a tablet put a value, and deleted it in a batch that also wrote under another prefix. It dropped that prefix, and every member was restored. The value came back (B10).

**Cause.** Saves become spares stream by stream, and the tablet took that for the order of writing.

**Fix.** It sorts the spares as they were written, and empties them once all streams have had their turn.

**Test.** `TestATabletEmptiesItsSparesInTheOrderOfWriting`.

**Cost.** None to speak of.
