# Stall2: A sender with a hung disk held its asker for 30 rounds

2027-01-09. Fixed. Release 2.0 listed it under W15, and a model's review of those limits made it a bug. [Stall2b](bug-stall2b-later-hung-senders.md) is what remains.

**How it showed.** A member returned, and asked a peer whose flush never ended. It was level 31 rounds after its other links came back (B9).

**Cause.** Every sender had 30 rounds in which to make progress, since a snapshot may take that long. Its pings cannot tell: a member with a hung disk goes on sending them.

**Fix.** The first sender is left after 10 rounds if it has made no offer, and another peer could send. No record has come by then, so none is thrown away. Later senders keep their 30 rounds, so an asker does not go round peers that are all slow.

**Cost.** If every snapshot takes 10 to 30 rounds, a return takes 10 more. `TestAnAskerDoesNotGoRoundSendersThatAreAllStarved` takes 35 rounds with a choice of senders, and 25 with one.

**Tests.** `TestAHungSenderIsLeftForAnother`, which now allows 20 rounds and not 40, and `TestOnlyTheFirstSenderIsLeftEarlyForMakingNoOffer`.
