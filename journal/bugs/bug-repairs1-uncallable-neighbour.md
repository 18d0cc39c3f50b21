# Repairs1: A neighbour that could not be called held up repairs from the rest

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** In about one run in ten of the test below, a member had not copied a repaired range after 20 rounds, though a neighbour in reach had it.

**Cause.** A call to a neighbour that cannot be reached either way fails only after seven rounds. Each search made two, in any order, so a good neighbour could go unasked for 25.

**Fix.** A neighbour that could not be called last time is asked once in a search, after the others.

**Test.** `TestANeighbourThatCannotBeCalledDoesNotHideThatThereIsNoGoodCopy`, which is unchanged.

**Cost.** When such a neighbour can be called again, its copy may be pooled with the others' one search later.
