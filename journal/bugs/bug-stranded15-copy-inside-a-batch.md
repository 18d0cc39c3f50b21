# Stranded15: replicas differ if a stretch of copies lies inside a batch of the other life

2027-01-06. Fixed. Found by its developer with random scenes, while fixing [Stranded7](bug-stranded7-copies-of-a-renamed-life.md).

**How it showed.** A resumed machine recovered a damaged log out of reach of its first life. One stretch of its copies lay inside a batch of that life, and a later one beyond its end.
Members then showed different writes under one dot, with equal clocks, and each lacked the other's.

**Cause.** The holder of the originals asks about the ends of its batches, and no copy had such a dot. The fix for [Stranded6](bug-stranded6-copies-inside-a-batch.md) looked only at the last copy of all.

**Fix.** That holder asks for the first and last batch of each stretch, and compares them with its own trails.

**Test.** `TestAForkIsFoundThoughTheOtherLifeHasNoBatchThatEndsInItsCopies`.

**Cost.** One more round trip in a meeting, when one end has originals that the other has only copies beyond. It needs format 2.
