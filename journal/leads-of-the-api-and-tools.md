# Leads in the API and the tools that led to no fix

2027-01-09. In force.

Testers, who are models, left these suspicions. A model judged each by reading the code, and ran none of them.

| lead | verdict |
| --- | --- |
| A failing index pins the log | No bug. What an index retains is kept only within `--log-limit`, and not at all on a full disk. |
| `/metrics` names edges with no token | No bug. The guide says so, and D50 covers keys, values and members. |
| The algorithm `Ed25519` is refused | No bug. It is a clear refusal of a name that no guide offers. `EdDSA` works. |
| No role can match the group `/fitter` | No bug. Such a group gives no right. |
| An edge that rotates before its parent gets 401 | No bug. The runbook says that new tokens work only at members that have had step 2. The edge keeps its writes. |
| After `rotate --finish`, `token list` lacks the old tokens | No bug. The next step refuses them all, and the backup of step 1 has the list. |
| 2.0's `issuer sync` erases `admin_roles` | True, and it only takes rights away. A member cannot tell it from an operator who means that. The changelog has the step. |
| An upgrade undoes an edited `ExecStart` | The guide's fault. It now uses `systemctl edit`. |
| The secret of contexts and vouchers does not rotate | True. Whoever has copied it can forge either, but needs a current token to use one. With an edge's token too, that is [Known1](bugs/bug-known1-forged-bans.md) again. A new secret would void every carried context, which D51 forbids, and every stored voucher, so that honest writes would wait. It is a stated limit, under [threats](../docs/deploy.md#threats). |

These had been fixed already: `PrivateDevices` (Resumed4), the Go client's 30 seconds for a page (App8), zeros and rounding in `UpdateDoc` (App1, App3), `--skip-existing` (App4), empty documents (App5), the archive's conflicts (App6), `scanDocs` (App7), and a query's `fields` (Record2).

These were run on real processes, and showed no bug:

- 142 variants of a CSV, a JSON array and an export, as people and spreadsheets save them. None was misread, and each refusal that was read named its line and cause.
- The Python and Node clients and the command line over HTTPS, with and without the cluster's authority.
- An export of a cut-off member, imported after that member's disk was replaced and its folder salvaged. The import was not refused, and the count stayed right.

Not judged: 600 watches of a hot document, a frozen tab's transaction, `falling_behind` through a proxy, a removed parent's silent edge, a watch's ID that precedes its state, and Shed1 or Shed7 by way of an answer from a member of 2.0.
