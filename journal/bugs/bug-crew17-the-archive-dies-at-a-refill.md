# Crew17: The archive died when its member was refilled

2027-01-09. Fixed. Found by an independent tester, a model, in the area of the clients and connectors.

**How it showed.** A member lost its disk, and filled again. `archive.py follow` ended with a `SessionLost` traceback, and archived nothing more (D18).

**Cause.** The client's session is refused before the feed looks at the position, and the archive handled only `position_gone`.

**Fix.** It drops the session, goes on from its saved position, and copies the wagons again.

**Test.** This bug's scene.

**Cost.** None.
