# R7: A depot on a slow line threw away a state delta from every neighbour

2027-01-05. Fixed. Found by an independent review of replication in release 1.0.

**How it showed.** A transfer that needed 74 rounds took 239, since the depot left 15 senders after ten rounds each.

**Cause.** The slow line was its own, and a peer that had not been tried counted as infinitely fast.

**Fix.** The first slow sender is left as before. After that it tries another only while all trials have cost under a sixteenth of the time that is left.

**Test.** `TestAnAskerWhoseOwnLinkIsSlowSpendsLittleOnTrials`.

**Cost.** After two slow senders, a transfer with under 160 rounds left stays with the second, though a third may be fast. A long one can still spend a sixteenth of its time on trials.
