# Lead27: A slow line hid how far a member was behind

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of networks and membership.

**How it showed.** Answers that were 12 s old had no `Depot-Behind`, and it then counted from 2.

**Cause.** The summaries that would show the lag waited in the same queue as the edits.

**Fix.** A link counts as heard when its message was sent, by the delay that was already being measured.

**Test.** `TestAMemberWhoseLineIsTooSlowSaysHowFarItIsBehind`.

**Cost.** A member that lacks a neighbour's edit for over five rounds sends the header, as while it takes in another's backlog.
