# Review the migration and the two copies of own edits

2027-01-08. In force. The reviewer wrote neither. The drivers were throwaway scripts, and only the tests named here were kept.

## The migration

These ran on real processes, with folders that release 1.1 had made. None showed a lost write, a value that came back, a wrong counter, a revoked token that worked, or members that differed.

| scene | checked against |
| --- | --- |
| 18 histories of kills, restarts, added and removed members, revocations, dictionaries and a retention of 3 s | release 1.1, on a copy of the same folders |
| 12 rolling upgrades, with writes and changes of members on both sides | a model of every acknowledged write |
| an expired member with unsent edits, 40 restarts of the others, and a backup from before a delete | the known values |
| a full disk, 22 kills of one migration, going back, upgrading again, and salvaging each old folder | the same |

On a read-only disk `depot migrate --check` passes, and `depot serve` then stops with the system's error. Nothing is changed, and the guide now says so. Release 1.0 and records with hundreds of siblings were not tried.

## The two copies

2,500 random logs each had up to six power cuts, at any write. Most cuts were followed by one fault in one stream: a bit, a sector of zeros, a short file or a missing one.

- **Fixed: a cut edit came back.** A start cuts own entries that lie beyond a gap in the window, but left them in their file, where only the next file's name kept them out. If that file was lost, they were replayed without what they
  depend on, and stood for the second copies of later edits. Such a file is now rewritten. `TestAnEditThatAStartHasCutDoesNotComeBackWhenTheNextFileIsLost` shows it.
- **Fixed later: [Twins1](bugs/bug-twins1-cut-of-an-acknowledged-edit.md).** It accounts for the other 22 logs that failed.
