# Regain1: The judge held a watch to a write that was set aside

2027-01-09. Fixed. Found by a model, with `depot-lab record --faults loss,logloss --members 3 --edges 1 --rate 150 --duration 50s --seed 1`.

**How it showed.** The judge reported `lost-shown-in-watch` (D17) at an edge.

**Cause.** The judge was wrong. A give-up had left the edge's write in doubt, so the recorder's operator set it aside, and the export listed it. The watch was rightly sent the record without it. The judge allowed for that in reads, but not in watches.

**Fix.** That edge's watches no longer owe the writes that its export lists. Every other site's still do.

**Test.** The judge's story `lost-shown-in-watch/not-set-aside`.

**A second reader** found the new rule too wide. It forgot a write that was set aside at every later event. It now excuses one disappearance for each stream, key and write: `lost-shown-in-watch/set-aside-and-shown-again`.

**Cost.** None: only the judge has changed.
