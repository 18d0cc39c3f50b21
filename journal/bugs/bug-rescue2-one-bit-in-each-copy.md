# Rescue2: One flipped bit in each copy of a log block lost all its writes

2027-01-09. Fixed. Found by the recorder, whose fault was then weakened, and noticed by a model that listed the loosened checks.

**How it showed.** `logloss` flipped a bit in both copies of one write, and took the others that had shared its sync.

**Cause.** A block was used only if its checksum held.

**Fix.** When both copies fail, each checksum points to its flipped bit. An entry counts only if both mended copies are equal.

**Not chosen.** Trusting one mended copy: worse damage points to some bit of a 16 kB block once in 32,000 times, and far more often in a large one.

**Test.** `TestOneFlippedBitInEachCopyOfABlockCostsNothing`. `logloss` again flips one bit in each copy of any block, and then owes every write. The stories that need a lost edit flip two.

**Cost.** A read of a lost block goes through its file once more.
