# O5: A new member answered from a removed member's folder

2027-01-05. Fixed. Found by an independent review of the operator's procedures in release 1.0.

A new identity that was installed beside a removed member's `data/` was ready at once on the old records. It also inherited that member's removal, so it never called anyone. The folder named its cluster, and not its member.

The [owner file](bug-o4-another-clusters-folder.md) names both. In a folder of release 1.0 the store's last incarnation says whose it is. The folder is refused, and is not taken as a backup, since it may hold the only copy of its owner's edits.

`TestAFolderIsRefusedToAllButItsOwner` shows it.

**Cost.** The first start on a folder of release 1.0 opens the store once more.
