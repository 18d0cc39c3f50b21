# Pledge1: A quiet store stayed at twice its size while a member was away

2027-01-10. Fixed. Found by an independent tester, a model, that was checking the promises. Release 2.0 has it too.

**How it showed.** With one member down, each record was replaced once. The others' stores went from 60 MB to 121 MB, and stayed there. With all present they were back at 60 MB in seconds (D57).

**Cause.** A resting store was compacted only once every edit was stable, which never holds while a member is away. A replaced value needs no stability to be dropped.

**Fix.** After 60 quiet rounds it is compacted anyway.

**Not chosen.** If it never waited, a sound cluster would compact just before its tombstones could be trimmed, and then again.

**Cost.** One more compaction in a quiet minute of an absence, and only after a quarter of the store's entries have changed. The time was not measured.

**Test.** `TestAQuietStoreDropsReplacedValuesWhileAMemberIsAway`.
