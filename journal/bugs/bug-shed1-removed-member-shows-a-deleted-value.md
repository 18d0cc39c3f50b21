# Shed1: A member that was removed unawares showed a deleted value

2027-01-09. Fixed. Found by an independent tester, a model.

**How it showed.** A cut-off member was removed by force, and went on serving. It took a context that had seen a trimmed delete, and showed the deleted value beside the new one (B5).

**Cause.** Contexts have [witnesses](bug-known3-trimmed-delete.md) only while a member is expired, and a removed one is not.

**Fix.** A member that was removed by force counts as an expired one, so it answers 428 once it lacks a stable edit.

**Tried.** At first a context only named such members, in two to five bytes, and they refused it whatever they had. Random schedules 159 and 172 showed one refusing though it lacked nothing (D3).

**Cost.** After the first forced removal, up to 100 bytes of witnesses in every context, for good. With over eight origins, about ten more for each such removal.

**Test.** `TestADepotThatWasRemovedUnawaresRefusesAContextFromAfterTheRemoval`.
