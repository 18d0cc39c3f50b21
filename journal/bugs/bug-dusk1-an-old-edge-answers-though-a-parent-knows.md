# Dusk1: An edge on an old image answers, though its other parent knows that it is old

2027-01-10. Open. Found by an independent tester, a model, that was trying to break [Vow1's fix](bug-vow1-greeting-ends-with-one-parent.md).

**How it showed.** An edge's parents were cut apart. It wrote through the second, and was booted from an image that named the first. It showed a value that it had replaced until the cut healed (B7, B17).

**Cause.** The other parent's word only puts retries in doubt.

**What failed.** Refusing reads on that word stopped a sound edge for a whole cut: see [Shunt6](bug-shunt6-an-accepted-loss-stops-the-edge.md).

**Test.** This bug's scene is expected to fail.
