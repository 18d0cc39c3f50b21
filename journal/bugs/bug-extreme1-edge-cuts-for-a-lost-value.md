# Extreme1: An edge's losing `$max` cuts the best value that survives

2027-01-09. Fixed. Found by `depot-lab record --faults all --seed 882470096`.

**How it showed.** A cut-off member takes `$max` 900 and 800. Its edge takes 700, and then 100. The member loses its disk, and the field ends as 100 everywhere (D64).
The 700 was lost as well if another edge or another member had written it (B19).

**Cause.** The write of 100 cut 700 for being behind two better values. It was sent again after the loss, and those were not.

**Cure.** An edge or a tablet [no longer counts or cuts members' better values](../max-and-min.md#at-an-edge), and counts each stream's apart. The first cure counted all edges' together, and so still lost 700 if an edge that never came back had written 900 and 800. Nothing stored or sent has a new form.

**Tests.** `TestAnEdgesLosingMaxLeavesTheBestThatOutlivesItsParentsDisk` and `TestAnEdgesLosingMaxLeavesAValueThatIsBehindThoseOfALostEdge`.
