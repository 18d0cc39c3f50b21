# Client14: An update that was made was refused as unmade when it was sent again

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of the clients and the command line.

**How it showed.** Its field had come into conflict meanwhile, so the repeat raised a plain `unseen_conflict`.

**Cause.** The client refused by itself, without asking the member about the idempotency key.

**Fix.** Given a key, each client first sends the empty patch that matches nothing, before any refusal of its own. The member refuses that, and says whether the key has been used.

**Test.** `updates beside a conflict` in `TestEveryClientPassesTheSuite`.

**Cost.** One more request for a refused update that has a key.
