# Tokens1: A restart forgot a revocation that had come without its record

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** A full member, or one behind it, refused a revoked token, and took it again after a restart with no link.

**Cause.** The IDs that [go by themselves](bug-k8-revocation-and-full-disk.md) were kept only in memory.

**Fix.** They are kept in `standing.json` until the roster has them. A disk on which not even that can be saved [gives up its marker](bug-trust9-full-disk-forgets-a-removal.md).

**Test.** `TestARestartForgetsNoRevocationThatCameWithoutItsRecord`.

**Cost.** One more field in that file, which is used only in format 2.
