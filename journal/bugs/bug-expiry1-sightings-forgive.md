# Expiry1: Sightings forgave a stuck member

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** A member with a full disk was still waited for after five retentions. Its line dropped now and then, each time while one of the others was down.

**Cause.** [A later sighting](bug-m4-missed-return.md) forgave all the time held against a member, though it had only been heard, and had not advanced. That brought M3 back.

**Fix.** A sighting carries the time that its sender holds against the member, and lowers the count only to that.

**Test.** `TestAStuckMemberExpiresThoughItsLineDropsWhileAnotherIsDown`.

**Cost.** A few more bytes in a sighting.
