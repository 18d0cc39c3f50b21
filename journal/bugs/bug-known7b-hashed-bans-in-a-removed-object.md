# Known7b: Replaced fields show for a while inside a removed object

2027-01-09. Fixed. Found by the model that fixed [Known7](bug-known7-dropped-bans.md), as a case that its fix leaves.

**How it showed.** In a test. A client replaced thousands of an object's fields at one member, read there, and removed the object at another, which had none of those edits. When the first values arrived ahead of their replacements, some showed (B5, W13).

**Cause.** Past 128 kB a context has only hashes of its bans' paths. A member that has neither the fields nor a patch that names them cannot match those.

**Fix.** Such a write gets 428, and changes nothing. A patch leaves a ban at each object that it enters, so the member can tell which removals may hide a hash, and refuses no other write. A twin is refused too: a context with more bans than hashes, at a member that lacks both those bans and their versions. A read at the same member always gives a context that it takes.

**Not chosen.** Storing the hashes in the record would need no refusal. But members of 2.0 and tablets ignore them, so one record would read differently among them.

**Test.** `TestARemovedObjectShowsNoFieldThatItsContextHadReplaced` and `TestAContextWithMoreBansThanHashesIsRefusedWhereTheirVersionsMayYetCome`.

**Cost.** That refusal, which is among D3's exceptions.
