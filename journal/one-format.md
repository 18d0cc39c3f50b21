# Read and write one format

2027-01-08. Replaced by [rolling upgrades](rolling-upgrades.md).

**The problem.** Release 1.1 (`884e4637`) [ran beside 1.0](upgrades.md), so it had two encodings of batches, contexts, reports and offers, and a branch on the format wherever they differed.
Two dozen of its fixes waited for the operator to finalize, and the mix had three open bugs of its own. The [new records](headers-and-ranges.md) cannot be written in either older format.

| option | cost |
| --- | --- |
| Keep the old records beside the new, and translate on each link | Both causal cores stay, with every open bug of the old one, until a finalization. A header has no form as a line of ancestors. |
| Keep pins and finalizing, with one format, for some later release | About 300 lines and a second build that nothing uses, designed for a change that nobody has seen yet. |
| **One format, and refuse all others** | 1.x and 2.0 do not link, so a cluster is in two parts while it is upgraded. Both parts take writes. |

The number stays in folders, backups and handshakes. A folder is judged by the names in it, before anything is written, so a folder of another format is never taken for a damaged one.

Commit `b7fbb58e` removed the mix, together with renamed forks, copied edits and accepted losses: 10,518 lines went, and 695 came.

## The old tests

| old tests | successor, or reason |
| --- | --- |
| `TestAReleaseTooFarAheadIsRefusedAndMovesNobody`, and the refusals of later folders and backups | `TestAFolderOfALaterFormatIsRefusedAndLeftUntouched`, `TestABackupOfALaterFormatOrOfNoneIsRefused` |
| the rest of `upgrade_test.go`, and those named for format 1, release 1.0 or an upgrade that is not finalized | They ran beside an older release. Where a scene also had a case in format 2, that stays. |
| two tests of the turns that handshakes took | Only peers of release 1.0 needed those. |
| the tests of `ages`, `later`, `trails` and `copies`, and of forged copies | The insides of mechanisms that have gone. |
