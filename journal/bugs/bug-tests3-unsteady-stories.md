# Tests3: More tests failed now and then

2027-01-06. Fixed.

Found by running every test hundreds of times with Go's scheduler shuffled, as the race detector shuffles it. Those in which the product was at fault have entries of their own.

| test | cause | cure |
| --- | --- | --- |
| `TestATagOutlastsTheCollapseOfAPatchThatHasNothingLeft` | its first read raced the watermark, after which a patch may rightly be collapsed. It failed in setting its scene | a member is kept from that patch until the read is over. It demands the same, and its mutation is caught |
| `TestScripts`, in `rotate.txtar`, on two cores | it copied the data folders of running members, and a temporary file went while `cp` read its folder | it copies them before they start |
| `TestReadsThatFailForAMomentSetNoStoreAside` | the product, though only in an error's name. A failure is noted before it stops the replica, and the node could close that in between, so the call that had failed was told "closed". That is inferred from the code and the log, since it failed once | a close keeps the failure as the cause: `TestAFailureIsTheCauseThoughTheReplicaIsClosedBeforeThatHasStoppedIt`. The story is unchanged |

**Cost.** None.
