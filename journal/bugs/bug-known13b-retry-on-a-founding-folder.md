# Known13b: A retry is made twice on a founder's folder that is installed again

2027-01-09. Fixed. Found by the model that fixed [Known13](bug-known13-retry-across-a-new-disk.md), as a case that its fix leaves.

**How it showed.** In a test. A cut-off founder took a write, and was then rebuilt from its unused founding folder. The client's retry was made again, and a salvage of the old folder brought the first too (D11, W19).

**Cause.** That start looks like the founder's first. Retries are doubted only if one of its edits had spread.

**Fix.** A folder at its first start puts retries in doubt if a peer has had a report of its member that this start did not make. Peers remember that they have had one, and say so to a member that has reported no edit.

**First try.** Going by the peers' latest reports alone failed once they had restarted, in a cluster with no edit yet.

**Cost.** One small frame on each link of such a member. A cluster's true first start doubts nothing. If no peer in reach has ever heard the member, the folder is as new to all of them (W10).

**Test.** `TestARetryIsNotMadeAgainOnAFoundingFolderThatIsInstalledTwice`.
