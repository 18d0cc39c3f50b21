# S9 P9: A lost dictionary's values were never named, and stopped scans

2027-01-05. Fixed. Found by an independent review of storage in release 1.0.

**How it showed.** Every member lost a dictionary's record and its file. The operator was told of one small range, and 560 of 600 values outside it answered `undecodable` for good. Every scan stopped at the first. `Dictionaries` seed 6031001 met it.

**The cause.** An acceptance gave up only the holes, and a dictionary's values may be anywhere.

**The fix.** Each member declares again the dictionaries that it has before it gives its remnants. If a loss has covered dictionaries' keys, the accepting member then passes over its records for values whose dictionary is gone.
It declares the loss of their keys too, and the join leaves those values out, so they are listed from the store and old disks take the result as for any loss. Other values in those ranges stay.
`TestTheValuesThatALostDictionaryTakesAreListedAndRemoved` shows it. The seed no longer comes to a lost dictionary, so it shows nothing.

**What it costs.** The values themselves cannot be saved. Their keys are listed in at most 64 ranges, which may take in many others, and every member refuses those until it has copied them. Each later acceptance passes over the records again.
