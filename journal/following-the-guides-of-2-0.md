# Follow the halved guides with the packaged release

2027-01-08. In force.

The guides had just been halved, and their tests run only the blocks of commands. So a model that had not seen the code followed them with the program from the .deb, on loopback:
the README, the tutorial, the data model, three members with TLS, an edge, access, the three clients, a backup and restore, and an upgrade from 1.1.
From the runbook it added, moved and removed a member, rotated the keys, refilled two lost disks and salvaged a folder. It did not try systemd, the image, a tablet, or a full or damaged disk.

No edit was lost. In the upgrade, three members had 25,000 records, and one had an unsent patch, delete and increment, which all arrived. Of 300 increments during the upgrade, 299 were acknowledged and the counter read 299. The other got `bad_context`.

| where | the stumble | what changed |
| --- | --- | --- |
| upgrade | It did not say how to get the new program for `migrate --check`. Installing the package would convert the folder before the check | The step uses the static program, and warns of that |
| upgrade | `protocol_mismatch` told the first upgraded member to install what the rest run, which is to go back | It says to finish the upgrade |
| any command | With a token, `--cluster` did not trust the cluster's certificates | It trusts those and the system's. Trusting only the cluster's would have broken scripts that call a member with a company's certificate |
| any command | An unset variable in `--token` acted as the operator, with every right | The guide says so. Refusing it would end `--token=`, which sets `DEPOT_TOKEN` aside |
| a refused token | The advice was to use `admin/token`, which an edge refuses and a person who signs on lacks | It suggests a new token |
| access | The README's member had been stopped, and the JWT's claims were not given | Both are stated |
| access | In the demo, which is a proxy, a write that a role forbids says `outcome unknown` | The guide says why |
| deploying | It said that there is no TLS on loopback | It gives the two flags |
| edges | Nothing said how to start a real edge, or that it refuses `--cluster`. The rotation's steps left edges out | Two rows and a step |
| salvage | A path on the operator's machine gave `open m/york/m/york/data.old` | The guide and the error say where the member looks |
| clients | `go mod tidy` dropped the Go client before any code imported it. `unseen_conflict` was in no README | Both are stated |
| output | "1 writes", "1 edits", and "node" for member | Corrected |

Of 68 other ways to save one CSV, none was misread. Semicolons, tabs and a title row stop the import with the cause. Dates stay as typed, which the guide now says.
The table of bad rows and the nginx block are back, and were checked against the program and nginx 1.22. The BBR settings are back too, and were not run.

Left as they are: import and export call a document a "value", and a removed member's status begins "is ready".
