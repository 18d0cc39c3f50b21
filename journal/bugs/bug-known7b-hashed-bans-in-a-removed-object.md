# Known7b: Replaced fields show for a while inside a removed object

2027-01-09. Open. Found by the model that fixed [Known7](bug-known7-dropped-bans.md), as a case that its fix leaves.

**How it showed.** In a test. A client replaced thousands of an object's fields at one member, read there, and removed the object at another, which had none of those edits. When the first values arrived ahead of their replacements, some showed (B5, W13).

**Cause.** Past 128 kB a context has only hashes of its bans' paths. A member that has neither the fields nor a patch that names them cannot match those.

**To avoid it.** Remove an object of thousands of fields at the member where you read it.

**Test.** `TestARemovedObjectShowsNoFieldThatItsContextHadReplaced` is expected to fail.
