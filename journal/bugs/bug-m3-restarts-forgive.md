# M3: A stuck member never expired if the others restarted

2027-01-05. Fixed. Found by an independent review of trimming in release 1.0.

**How it showed.** A member with a full disk stayed linked for five retentions. The others restarted in turn, and trimming never went on.

**Cause.** After a start, its first report was compared with empty claims, and with a median of members not yet heard. Either forgave all its time.

**Fix.** A first report shows no advance, and the median is used only once a majority has been heard for a while. Until then a member is compared with this one's own count.

**Test.** `TestAStuckMemberExpiresThoughTheOthersRestart`.

**Cost.** None is known.
