# Merge7b: During an upgrade, two feeds give an edge's write different dots

2027-01-09. Fixed. Left by the fix of Merge7, and reproduced by its developer, a model.

**How it showed.** An upgraded member made an edge's increment. Its feed and that of a member on 2.0 gave it different dots.

**Cause.** The new feed names such a write by its label, and 2.0 by the dot of its making.

**Fix.** It ended with its cause, and not by a cure: release 4.0 does not run beside 2.0, and names any such member in the condition `release_too_old`.

**Test.** None. Its scene was deleted, since it needs what is no longer supported.

**What failed.** The feed was made to name a first making by its dot, as 2.0 does, and only a remaking by its label. This bug's scene then passed, and `TestABatchThatIsMadeOnBothSidesOfACutCountsOnceAndHasOneNameInEveryFeed` failed: one batch had two names, for good and with no member on 2.0. It was not kept.

**Why no naming can do better.** A feed of 2.0 gives the first making's dot. A stand-in across a cut has never heard of that dot, so it must give some other name. The home's feed cannot tell whether a stand-in will make the write too, and it can agree with only one of the two.
A gate that waited for every member's release would choose the other disagreement during the upgrade. It would not remove both.
