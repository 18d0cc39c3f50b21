# Shed12: A member that joined under release 1.0 has no name for a removed founder

2027-01-09. Fixed. Found by an independent tester, a model, in the area of the operator's tools.

**How it showed.** Under 1.0 a founder was removed, and a member was then added. After the upgrade, that member alone said that the founder's values were written at `member-3` (D5).

**Cause.** Only an addition records the removed founders, and nothing does after a migration.

**Fix.** The member with the lowest ID records each removed founder who has no record of admission, once anybody has been admitted.

**Test.** This bug's scene.

**Cost.** One more record for a founder's removal.
