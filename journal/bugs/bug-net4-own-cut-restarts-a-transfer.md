# Net4: A short cut of the asker's line threw a transfer away

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of networks and membership.

**How it showed.** Behind NAT at 512 kbit/s, 52 of 360 cuts of 6 to 8 s made a resync begin again.

**Cause.** The time of the cut was charged to the sender, both as failed calls and as slowness.

**Fix.** A sender is given up only after a call that began and failed while others were answering. A window of speed begins afresh once a cut is over (`delta/line.go`). A call dials first while the link is silent.

**Test.** `TestShortCutsOfItsOwnLineCostAMemberBehindNATNoneOfItsResync`, `TestAResyncBehindNATGoesOnThoughAnotherLinkReturnsBeforeItsSenders` and `TestACallDoesNotBeginByWaitingOnASilentLink`.

**Cost.** None measured.

**Tried.** Demanding two failed calls made a dead sender cost over 20 rounds, in `TestAStalledSenderThatDiesIsLeftForAnother`. Going only by quiet links left 5 restarts in 54 cuts on real processes.
Without the last part of the fix there was 1 in 108, and with it none in 162, which is too few to prove that part.
