# Tablet4: One save under a dropped prefix held up all the others

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of tablets.

**How it showed.** After a change of token and prefixes with a save unsent, none of five saves ever left, though two were of unrelated keys.

**Cause.** Every stream was pushed with the present token. And a save that followed the refused one joined the new stream, which then waited too. A Go edge had rules for both.

**Fix.** A stream keeps the token under which it was written, and a push that gets 403 tries that. A save that follows a pending one of another stream joins a stream for such saves. As at an edge, a new save never takes a former home.

**Test.** `narrowed` and `lanes` in `TestATabletTellsTheTruth`. The story `prefixes` expected the old write to wait, and now revokes the old token to keep that scene.

**Cost.** The store holds tokens, even those that a function gave.
