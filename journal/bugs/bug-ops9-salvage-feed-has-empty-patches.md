# Ops9: The feed gave salvaged removals and increments as empty patches

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of the operator's tools.

**How it showed.** After a salvage, the feed had `{}` for an increment, a removal and a delete, and the increment had no author.

**Cause.** A salvage works by cuts and carried sums, which have no text. And a document that had ever had a counter never counted as deleted.

**Fix.** The salvage adds edits with no parts, whose patches spell out the nulls and each author's increments. A document of which nothing stays is a delete.

**Test.** `TestTheFeedSaysWhatASalvageHasRemovedAddedAndDeleted`.

**Cost.** A few more edits for such a key. The feed has the net change, and not each lost patch. A record does not say which version removed a field, so a removal has no author if several had written the document.

**What else was tried or weighed.** A gap in the feed at each salvage is simpler, but makes every archive start again, and tells it nothing.
