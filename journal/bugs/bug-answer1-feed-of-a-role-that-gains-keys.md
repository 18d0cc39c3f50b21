# Answer1: The feed gave no sign when a role gained keys

2027-01-09. Fixed. Found by a model that reviewed access control before release 2.0, and listed then as a limit.

**How it showed.** A reader of `order/` was also granted `staff/`. Its feed went on, and never gave the earlier edits of `staff/` or said that they were missing (D18).

**Cause.** A position did not say which keys had been passed over.

**Fix.** A confined token's position carries a 48-bit hash of each prefix that it may read. If it may now read more of what it asks for, it gets `position_gone`, with that same place as `resume`. A wait is checked at each look.

**Not chosen.** One hash of the whole set, as a watch has, would also stop a reader that has only lost keys, or has gained some outside its prefix. That is kept for a token with over 64 prefixes under the one asked for.

**Test.** `TestTheFeedHasAGapWhereARoleGainsKeys` and `TestAWaitForTheFeedEndsAtAGapIfItsRoleGainsKeys`.

**Cost.** Eight characters of the position for each prefix. A position from release 2.0 has no hashes, so the check begins with the next. A member that goes back to 2.0 refuses a position that has them.
