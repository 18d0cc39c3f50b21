# Core6: One increment spoiled a context for every other field

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of records and contexts.

**How it showed.** In a document with 28,000 running sums, an increment between a read and a patch made the patch get 428, though it named no counter.

**Cause.** A summary that no longer matched did not say which paths it stood for, so any write that could replace something was refused.

**Fix.** A summary has a Bloom filter of its paths, and of the objects around them. Only a write that meets the filter is refused. Release 2.0 finds no match for such a summary at worst, and answers 428.

**Test.** `TestASummaryThatNoLongerMatchesRefusesOnlyWritesOverItsCounters`.

**Cost.** 31 kB more in a context of about 500 kB. By the usual formula, the filter wrongly has one path in a million at 4,096 counters, and one in three at 75,000 names that have ever been counters.

**Not chosen.** Looking only at the counters that this member holds would miss those that the context saw elsewhere.
