# Lead18b: A label past 2^53 that release 2.0 stored still blocks a tablet

2027-01-09. Fixed. Found by the model that fixed [Lead18](bug-lead18-counter-past-2-to-the-53.md), as a case that its fix left.

**How it showed.** In a test. Release 2.0 took a faulty edge's push with such labels, and the member was upgraded. A tablet replaced one of those values, and its save waited for an operation that does not exist (D67).

**Cause.** An edge makes a member's checks before it acknowledges a write. A tablet lacked this one.

**Fix.** The tablet refuses that save with `bad_request`, as an edge does, and says to replace the value at a member. Its other saves go on.

**Test.** `TestALabelThatRelease20TookPast53BitsBlocksNoTablet`.

**Cost.** Only a member can replace such a value.

**Ancestors.** A member's version does not inherit such a label at an edge or a tablet. Otherwise the key would stay refused after the value had been replaced (`TestAMembersVersionInheritsNoLabelThatAWriteMayNotName`).
