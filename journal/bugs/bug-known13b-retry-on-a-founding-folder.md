# Known13b: A retry is made twice on a founder's folder that is installed again

2027-01-09. Open. Found by the model that fixed [Known13](bug-known13-retry-across-a-new-disk.md), as a case that its fix leaves.

**How it showed.** In a test. A cut-off founder took a write, and was then rebuilt from its unused founding folder. The client's retry was made again, and a salvage of the old folder brought the first too (D11, W19).

**Cause.** That start looks like the founder's first. Retries are doubted only if one of its edits had spread.

**To avoid it.** Rebuild a founder with its identity and an empty data folder or a backup, never with the data folder that `depot cluster init` made.

**Test.** `TestARetryIsNotMadeAgainOnAFoundingFolderThatIsInstalledTwice` is expected to fail.
