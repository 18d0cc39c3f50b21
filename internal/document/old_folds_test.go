package document

// This file seals and folds counters as release 1.0 does, so that tests can play a peer that still runs it (R27).

// savingMin is the fewest parts that a fold must save, since it takes two edits.
const savingMin = 3
