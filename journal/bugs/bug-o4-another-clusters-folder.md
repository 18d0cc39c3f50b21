# O4: The install step let in another cluster's records

2027-01-05. Fixed. Found by an independent review of the operator's procedures in release 1.0.

Copying a founder's folder onto a machine that had been in another cluster overwrote `standing.json`, the only record of whose data was there. The member served the old store, and its
records and removals spread to every depot. A lost or damaged `standing.json` went the same way.

The first start now leaves an empty file in `data/` whose name has the cluster and the member. Copying removes no file, and no flipped bit changes a name. A start or a restore that finds another's refuses the folder.
A folder that only release 1.0 has served has no such file, so a founder's `standing.json` beside a replica that it did not make is refused too. If such a folder loses its `standing.json` before this
release first starts on it, nothing on it names its cluster, and only its member's number is checked.

`TestAFolderIsRefusedToAllButItsOwner` and `TestAFoundersFolderThatIsCopiedOverItsOwnReplicaMakesItOld` show it. It costs one empty file, which release 1.0 ignores.
