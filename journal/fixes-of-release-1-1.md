# What release 1.1 fixed, and what that cost

2027-01-06. In force, as a record of that release.

This was its changelog. The names in brackets are those of [the bugs](bugs/README.md). Release 2.0 has replaced many of these mechanisms.

## Fixed: data that was lost, or came back

- A full resync that is interrupted within a large record no longer brings a deleted record back, or loses a sibling (C1, C2), even if its sender runs release 1.0 (Upgrade3). A restore no longer resumes the transfer of the store that it replaces (O2).
  A context that was read in format 2 moves the member that takes it to that format, so release 1.0 is never let into a log that it would take for damaged (Upgrade4).
- A member whose disk is read-only, has failed or waits for room still links, reports and sends all that it has acknowledged, after a restart too (S11, Disks7, Disks8, Check1).
  One whose disk is only slow still follows the roster, and does not end its wait by an old one (Trust27, Trust28).
- A read error that passes no longer costs a block, or the whole store. The request gets a 503, and the disk is read again (S1, S4). One during a start no longer wipes the last acknowledged writes from the log (Disks14, Disks15, Disks17), nor hides the loss of one (Disks18, Disks31, Disks40), nor names a loss that there was not (Disks32).
  A repair that a crash undid no longer drops a value (S10). A block that fails during a compaction or a repair no longer brings a deleted value back, or escapes a rename (Holes19, Holes20).
- After damage to its log, a member no longer answers without acknowledged writes that it can read, nor gives up their only good copies. Writes that are lost with a missing log file are named (K3, C3, S7).
- A write to a document that is too large to read at once no longer loses its depot's earlier increments, or a field that the read did not show (Partial1, Partial2).
- An empty object is no longer removed by writes that never saw it. Such a write may be refused with 428 instead (Markers1).
- A drain hands over all that the leaver holds, whoever wrote it, and waits for the repair of damaged records (O1, Removals1).
- `Depot-Copies` no longer counts disks that lack the write. `unsent_edits` is exact when it is asked for: beside expired or damaged peers, on a failed disk, and with a log set aside (A11, P6, O3, Holes2, Disks33).
  It no longer counts edits that a member holds while it sends a snapshot (Trust17). A new member counts as a copy only once an older one holds its admission (Trust15, Trust19 to Trust22).
  The `unsent` line of `depot status`, and the new field `unshared_edits`, count anyone's edits that no member in reach holds, so a disk with the last copy is not let go (Removals2), even if that is in a log that was set aside (Removals3).
  A removed member that an empty disk turns away says that it may hold edits (Removals4). `depot member remove --force` also removes a member whose admission was lost (Removals5).
- Losing every copy of some retired origins no longer sets the store aside (Disks1), nor strands the edits of a log that was set aside, or of a disk that takes no writes (Disks36, Disks37, Disks38). Such a member takes no deleted value again from an old disk, from an old log after a restore, or from a peer that has those origins, and its digest agrees after its resync (Disks42, Disks46, Disks47, most of Disks41).
- A member whose roster is damaged can revoke a token, and remove by force a member that is gone, so that the loss can be accepted (Disks35).
- A data folder of another cluster or another member is refused, even after a founder's folder was copied over it (O4, O5).
- Accepting a loss has one result however many run it, is not declared by a run that failed, and keeps nearly all deletes and overwrites that were in no damaged block (C5, C16, Disks5, most of P4).
  Each run, and `depot damage list`, lists every range that has been given up, with the values that a lost dictionary takes (C15, S9). The ranges are right for keys that are not ASCII (Ranges1), and a run that is refused is not logged as an acceptance (Ranges2).
  A disk from before the loss that returns with unsent writes no longer leaves replicas that differ (Holes3), and a member that is restored beside damage no longer counts a tombstone for ever (Holes5).
- A good copy that comes back late, or a sector that recovers late, ends a hole with no loss accepted, though that has spread to every member (Holes4, most of Disks4). So does one at a table's end, and one of whose keys a peer has repaired only some (Holes14, Holes15, Holes17).
  A member starts, and sends its edits, though each of its few small tables has a bad sector, on a read-only disk too (Holes6, Holes9, Holes10).
  Damaged trails on a full or read-only disk no longer hide a fork that its log shows (Holes11, Holes12).
- A machine that is resumed from a snapshot of its memory keeps the writes of both lives in many more cases, and deletes with carried contexts are no longer dropped (K9, C4, C6 to C13, C17, Forks2, Forks3, Forks5).
  It keeps them past the trails too, though it has restarted or lost its store (Forks6, Forks9, and most of Forks1, Forks4 and Forks10). A branch that is renamed twice no longer gets its old name back, which lost writes or had the member rename for ever (Forks7).
  Damage to the trimming queue after a rename no longer removes a value of the other life, or leaves a tombstone counted until the next start (Forks20, Forks21).
  Nor does damage to the table that a rename wrote, whether it is repaired or its loss is accepted (Forks24). A counter in a document of over 32 KiB stays right through a rename (Forks27), and so does one whose holders have lost their trails, in most cases (Forks26). A fifth recovered life of one origin waits for the operator, where it made a counter wrong unasked (part of Forks10).
  Writes that are recovered in doubt still replace each other, and two recovered lives no longer share a running sum (Forks13, Forks14, Forks22, Forks25, and part of Forks12). An image that is recovered a second time asks the operator again (Forks23).
  A recovery that waits for an absent member no longer asks again, or counts an increment twice, when the proof that an edit was common has gone meanwhile (Forks28).
  In format 2 its lives are told apart by a hash of what they wrote, and gaps in the trails are filled from the neighbours.
  Writes that it recovers from a damaged log no longer show twice, hide the other life's increments or leave replicas that differ, in most cases (Stranded15, and most of Stranded7 and Stranded12).

## Fixed: wrong answers

- Go's `UpdateDoc` no longer loses a counter that is moved, or undeclared fields of a value that is moved and edited, and `Update` keeps a field that marshals by a pointer (Clients10, most of Clients11, Clients12).
  The command line keeps the bytes of its arguments, and forked Python processes no longer share a connection (Clients13, Clients14).
  A slow answer no longer sets a client's session back, an update that is sent again no longer says that it was not made, and import takes a document whose lines are far apart (most of Clients15, Clients18, most of Clients17).
  `depot resolve` keeps an outer conflict's answer, a write in doubt shows what it may have replaced, and a partial delete or lost output fails the command (Clients20 to Clients22, Clients24). The console goes on saying that a session was lost (Clients23).
- An update that finds nothing to change no longer drops its precondition, and Go no longer sends a stocktake as an increment (Clients29, Clients30). The clients refuse values that they used to change in silence, and take no gateway's 404 for a missing record (Clients31, Clients33).
  Python keeps no session from an answer that was cut short, `depot scan --limit` skips no document, and the archive example takes no inspection for a fitting (Clients32, Clients34, Clients35).
- A counter that is set with a context from one life of a resumed machine loses no increments of the other (D2).
- Counters are no longer folded. That gave wrong totals, or a conflict with `null`, after a restore, an accepted loss, a copied folder, a slow write, or a set with an increment's context (D3, D4, D5, D7, D8, O13, P12).
- A write to a document replaces all that its context had seen, or is refused. It used to leave increments behind, and add them to the value that was set (D1, K14, Counters1 to Counters3).
- A retry no longer writes twice after damage, after a disk is replaced or restored, or when a browser or a proxy repeats it (K4, S2, Logs1 to Logs4, Logs7, Logs8). No client retries after a pause has used up its time, and the console counts no increment twice (A9, A16, Clients5, Clients8).
- No client, and not the console, says that a write was not made when only a browser's or a proxy's repeat of it was refused (Clients7).
- The clients' updates no longer erase undeclared fields, round numbers, store an increment inside an array as text, or overwrite a conflict in a numbered field. All show `partial`, and the JavaScript client says when it has `rounded` a number (A7, A8, D11, A12, A14, Clients4).
- The feed no longer lists a put without its value while a dictionary is being repaired (P5).
- A depot no longer shows a value that is older than one which a client has replaced or deleted there with a context from another depot, in a plain record, a wide one, a field or a counter (C14, P15). That holds at a resumed machine too, for a context from its other life (Ancestors8).
  Nor does it show a removed field beside a later patch that had seen it removed, while the removal is late (Ancestors12).
  Nor a deleted value beside a write whose context is from a read at the depot where the key was made again (part of Ancestors13).
  Nor does a plain value, a field or a counter's increment come back because the write that replaced it is lost from a damaged log, if a later one is recovered (part of Ancestors4).
- An old or empty disk no longer answers without edits that another member holds, even one that is away, and its status says whom it waits for (O6, P13, O7, Trust3, Trust8, Trust12). Reports that were queued on a slow line no longer end its wait (Trust24).
  More old disks are noticed: a folder that was moved aside and back, a copy of a founding folder, an unused one whose cluster has grown, and a rollback on slow links or among peers that have restarted. A full disk remembers that it must not answer (O8, K6, O16, S12, Trust10, part of P14).
- Import adds nothing to a counter in conflict, finds a key's lines anywhere in the file, and goes on past a record that is too large (O9, K13, O15). `depot verify` no longer passes a document that it saw in part, and `depot scrub` reports damage to the log (O14).
  One run of import no longer writes again what a crew has just deleted or replaced, and one that stops with a batch in doubt exits with 7. A Go write that another call's failure cancels is in doubt too (Clients25).
  `--skip-existing` spares a crew's value at a member that was empty, and a document that has only part of a line, as when a crew removed a field (Clients27).
- `--accept-stale-data` no longer excuses what happens after its start, and `stale_disk` says `level with all the rest` only on the word of a whole member (Trust13, Trust14, Trust18).
- A member that has copied an expired one no longer answers with deleted records because that one's own edits made up the count of those that it lacked (Trust25).
  A refilled member also waits for a write that another has only in a log that was set aside, or in a state delta that it has yet to install (Trust26).
  It asks every member again when a holder may have handed a write on: one whose admission and removal it learns of together, or one that was waiting already and loses its disk (Trust30, most of Trust31).
- A member that knows its disk is old ends its watches, and no longer lists a revoked token as active (Trust11).
- A sync that hangs no longer holds up a read of another key (Reads1).
- A joiner knows who removed founders were (O11), and `Depot-Behind` no longer says 0 after a clock is reset (Behind1).

## Fixed: writes that did not get out, and waits with no end

- A damaged block holds back only the keys in it, and no longer all of a member's edits, or all that cross a hub (S8, P8, K1, P2). An expired member's edits leave before its resync (K5).
- Any number of depots behind NAT get a link to the few that can be called (R3, Transfers5). Running `depot member add` again brings up to date the addresses in an identity (Trust2).
- A depot with a slow disk or line finishes its state delta, and one large write no longer stops its edits (R1, R2, R7, Transfers1, Transfers3). Nor do large cuts, or the paths of counters, stop transfers or fill disks (T2, D9).
- A backlog leaves a depot on a line of 64 kbit/s, and one whose every sync takes a minute finishes its state delta. Damage is repaired though a value takes minutes to come, or the peer's disk is slow (Transfers6, Transfers8, Transfers9).
- A slow peer is no longer taken for a dead one. With 16 neighbours a backlog leaves on 16 kbit/s, or on 64 behind a proxy, and links are made over round trips of many seconds. Those neighbours need this release too (most of Transfers7 and Transfers14).
- A depot with an old disk and many own edits gets its links on a slow line (Transfers10), and none waits long for a large write from a slow neighbour when another has it (Transfers13).
- A state delta is not held up by a write to a dead sender, or by a call to a slow one behind NAT (Transfers19, Transfers20). A sound disk is not taken for an old one after a failed read (Disks50).
- A start on a read-only disk sent a write that had never been synced, so that after a power cut its retry was made again (most of Disks52).
- Many slow peers' large batches no longer take a member past its memory (Transfers2).
- A patch that followed a read could spin on a core (T1), and watches of large documents could stop reporting (A4).
  Go's `Watch` and `depot watch` reconnect after 45 seconds of silence, and so no longer hang behind a proxy (Clients28).
- Trimming could stop while writes went on, or wait for a resync, with nobody named. Healthy members could be expired, and a stuck one might never be (M1 to M5, R5, Trimming1).
- Edits leave a disk that is read-only, full or fails its writes, though its log or store is damaged or it holds a branch to rename, and the member knows when they have (Disks11, Disks19, Logs5, Stranded1 to Stranded4, Stranded8, Stranded9). So do a resumed machine's recovered edits that end inside a batch of its other life (Stranded6). Its recovered edits are not put back a second time after the repair of such a disk, or after a retirement (Stranded13, Stranded14).
- Idempotency records expire, and `retries_in_doubt` ends, though a member keeps restarting (Logs6). Scans of other keys, the feed and new watches go on while a write waits for room, and a member starts though its disk filled as an install ended (part of Disks10).
  A pause does not count towards their ten minutes, so a retry that waits one out no longer writes twice (Clients26).
- A member starts on a full XFS, and reads go on if the disk fills during an install (S5, K11).
- Two removals that crossed could stop all writes for good (O12), and a renewal during a rotation gave steps that left a member unable to start (O10).

## Fixed: security

- Clients could take a member past its memory, use up its descriptors, and keep its connections after their token was revoked (A1, A5, A6, A10, A13, Memory1 to Memory3). A token that expired during a slow body still wrote (A15).
- A revocation reaches a member whose disk is full (K8). One that has lost its roster, or knows that it is removed, serves no records (S3, K7).
- A member that has lost its roster takes no token, accepts no loss and sends no state delta (Disks9), and makes no link with a machine that was removed by force (most of Disks43). Revocations and forced removals outlive a store that is set aside (Disks30).
- Contexts of format 2 are encrypted, since a token could work out others' values from their hashes (Tokens3).
- `depot cluster rotate` no longer says that it made keys when a rotation was under way (Tokens2).
- An identity that was never declared is listed, and can be removed (K12).
- The status no longer shows a disk's own error, and a token that cannot read can no longer find a count by its overflow, its contexts or its length (Clients2).

## What the fixes cost: availability

- **A member whose disk is new, restored, copied or damaged waits for every member that has not been removed,** even one that has expired, and not for a majority. That lasts as long as the longest outage; [the runbook](../docs/runbook.md#a-depot-has-lost-its-disk) says when to override it (P13, K3, Trust3, Trust12).
  So does a full member that restarts with a revocation which it could not save (Trust9), and one that changed its data folder while it had gone back to 1.0 (O8).
- **A founder that is installed from a copy of its folder answers only once every founder has started,** and twelve rounds have passed. If none is started within a day of the founding, one needs `--accept-stale-data` once (P14, Trust4, Trust5). A founder that is first started after `depot member add` waits for every member, even from the folder that `depot cluster init` made (Trust10).
  So does a cluster of one that is restored, is copied to another machine, or has a damaged log (O6).
- **Where damaged edits have no good copy in reach, every member refuses their keys,** and trims nothing, until one turns up or the loss is accepted. Before, only the damaged member did, and all its edits waited (S8).
- **Where an idempotency record may be lost, a member answers `outcome_unknown` to unknown keys for ten to twenty minutes,** and says `retries_in_doubt`. That follows damage, and a refill or restore that brings its own edits back.
  The clients and the console go on writing, since they mark first attempts with the new header `Idempotency-First-Attempt`. Older clients, clients behind a proxy, keys that a program chooses, and imports must wait, and a page's first write may be refused.
  Release 1.0 does not allow that header from another origin, so upgrade the members before such pages (K4, S2, Logs1, Logs2).
- A member that has lost every copy of some retired origins needs a full resync, from a peer that has the edits which its log lacks (Disks1). Until then it cannot go back to release 1.0, which also refuses its backups of that time (Disks39, Disks45).
- A start waits for a neighbour that takes its call and says nothing: five rounds as a rule, and not two seconds (K6, and the known issue Transfers16).
- A start that finds `log/synced` damaged, missing or short sets the log aside, waits for the others, and names a possible loss (Disks40). No power cut leaves it so (Disks44, part of P14).
- A member that has lost its roster, and `roster.json` too, links only with peers that have all the edits which its log lacks, unless it is started with `--accept-stale-data` (Disks43). One that has lost some retired origins may take no edits of new origins until its resync (Disks46, Disks48).
- A member that is started on a read-only disk answers nothing about keys, and one that has lost its roster answers no call until a peer has repaired it, or it is started with `--accept-stale-data` (S11, S3, Disks9). A removed member serves records only with `--accept-stale-data` (K7).
- A member whose disk has gone back past the trails says `edits_in_doubt`, and neither answers nor sends until a peer can compare its last edits or it is started with `--resumed-from`. A backup and a copied folder are not affected. Another member that holds those edits says `holds_doubted_edits` (Forks1, Forks6, Forks18, Forks19).
  In format 2 the trails take up to 25 GB more where the disk has room, and a lookup in them costs a seek more for each 11 minutes at full load that some member has been away (Forks1, Forks4). Each retired origin takes about 50 bytes more of the store, for good (Forks4).
- After damage to its trails or a long state delta, a member fetches what it lacks of them, up to 1.3 GB. Until it has asked, it refuses links that it cannot compare, and does not answer if its log was set aside (C13, Forks3). Until the upgrade is finalized it also reads its trails once at each start, to look for gaps (Forks17).
- The log keeps unsent edits until the disk is full, so a depot that is cut off for long answers `disk_full` sooner. In a log that was set aside they take twice their room (S8, C3).
- A member that must mend its data in order to send, on a disk that takes no writes, does so in memory. It then answers nothing about keys (Disks11, Stranded2).
- In format 2, each holder of a resumed machine's recovered writes may stop for a pass over its records, to rename them as others have (Stranded7).
- In format 2 a wait takes a round or two longer, since each report must echo it (Trust24). It also lasts while another member has edits in a log that it has set aside, or in a state delta that is coming in, and may last until an expired member has resynced (Trust25, Trust26).
  In format 1, a restore under load beside an expired member that is being resynced took 18 to 34 rounds, where it took 2.
- The acknowledged writes of a log's last sync may leave a read-only disk ten minutes late, after a power cut (Disks52).
- A patch with a context waits at other depots for the recent patches that it had seen, and is about 25 bytes longer for each of their origins (Ancestors12).
- A removal waits for all that the leaver holds, and for the repair of damaged members (O1, Removals1, Holes2).
- Trimming waits for an asker's install, however slow its disk is, and for up to 600 rounds more if that hangs. A transfer that has filled the disk waits for twice that room, or ten minutes. One that is part-way in at the upgrade begins again (R2, Transfers3, O2).
- Clients get at most half of a member's descriptors. Under a flood, a write with a large answer may get `outcome_unknown`, and a long list of members `overloaded`.

## What the fixes cost: requests that are now refused

- `UpdateDoc` refuses to remove a value with undeclared fields in an update that also adds an object, or changes a like one. It also refuses edits that look like a move of one (Clients11).
- JavaScript's `update` refuses to copy or set a number that it cannot tell from a rounded one in the document (Clients19).
- The answer to a patch that made an empty object beside over 16 others gets 428 if it would remove that object (Markers1).
- Go's `UpdateDoc` refuses to add to a counter in conflict that is in a map, and `Update` a value whose integers or text its type has changed. Python and JavaScript refuse a value that is not bytes or text (Clients30, Clients31).
- `import --skip-existing` skips a document that has only a part of a line, even if that is because the file is newer (Clients27).
- `If-Match` with a tag needs the right to read, since guessed tags showed a count (Clients16).
- A set or delete of a counter gets 428 if its context cannot say how much it saw, or is of another life of a resumed machine: read again (D1, K14, D2).
- **A stocktake cannot be carried ahead of its increments.** A set or delete of a counter gets 428 at a depot that lacks any increment of it that the context saw, even with no fault. Reading there, or waiting for those, ends that (D2).
- A patch with another patch's context gets 413 if the paths that it must name pass 1 MiB, and needs the context of a read (Documents1).
- A client's update refuses a partial document, and an edit that would lose what the program's types do not hold (A7, A8, A14, Clients4). The console locks its form while a save is in doubt (A16).
- In a browser, the JavaScript client gives an attempt at a write seven minutes at most, whatever its `timeoutMs` (Clients8).
- In a browser or behind a proxy, a write that ends with `unauthenticated`, `member_removed`, `session_lost` or any 503 has an unknown outcome. Its problem has the new field `in_doubt` (Logs4, Logs7, Clients7).
- `depot export` refuses a counter that has no total, a document that has passed its limits, and a conflict that has passed the `sibling_limits` in its member's status (Clients6), and `depot verify` a document that it cannot read whole. `import --skip-existing` needs temporary files.

## What the fixes cost: speed and size

- One depot's processor time for each edit rose by 19%, its bytes on the wire by 4%, its writes to disk by 15% and its data folder by 10%. The p99 of a save went from 21 to 82 ms. `docs/performance.md` at `884e4637` has the runs.
- **A quiet counter is no longer one number.** It keeps about 50 bytes for each run of each depot that has changed it, [for good](undo-folding.md). Folds that 1.0 has made are still read, and keep their defects.
- In format 2, hashes add 7 bytes to each stored version, and 6 to each dot that an edit replaces or a context names. The trails grow from 750 MB to about 1.3 GB, and a cache by up to 12 MiB (C13).
- An overwritten record keeps up to 128 ancestors at every member until it is stable, about 2.5 kB, and its context names them. In format 2 each has two more bytes (C14).
- In format 2, a patch over another depot's recent one is up to 256 bytes longer. A set of a counter that follows another repeats about 30 bytes for each running sum, and keeps them until the next. While any member is away, all writes count as recent (Ancestors4, Ancestors9).
- **A write with a context from another depot may be refused** with 428 `context_required`, if this depot lacks [too many of the edits](../docs/protocol.md#causality) behind it. One increment of a counter that it replaces is enough. Reading here, or waiting for those, ends that (C14, and the known issue Ancestors5).
- A hub keeps a link to every member that has no other way in, where it used to stop at 24 (R3). Frames of over 2 MiB are taken in two at a time, and after a link has failed under a large batch a second cut can take 30 s to notice (R1).
- A frame of over 2 MiB is written to the disk and read back (Transfers2). After a link is lost under load, the first bytes to that peer take some round trips more. A cut of a link that was queueing is redialled after five rounds, and not three (Transfers6). So is a call that is cut before its link is up (Transfers10), or after ten if a write of it is blocked (Transfers15).
- For five minutes after a peer has proved slow, a cut of its link takes 30 to 300 rounds to notice. A backlog on 64 kbit/s takes a third longer than it would with windows alone (Transfers7).
- While a member's trails may have gaps, a link whose heads they cannot judge begins with a pass over its log (Holes11).
- Each sync of a member's own edits takes one more write of a sector, which is not synced (Disks52).
- A bad sector is read six times before it is believed, and then once a round until it is repaired (S1). A rename reads the records twice (C9).
- When a state delta from a member that lacks the result of an accepted loss replaces values in its range, every other member takes a state delta too (Holes3).
- The store's manifest keeps the clocks around each table: up to some 300 KB more in each write of it, with 600 busy members (P4).
- While it has a hole, a member compacts nothing at rest, and nothing under a sector that may recover. With no good copy in reach it fetches up to 4 MiB for each range from each neighbour every 16 rounds (P4, Disks4, Holes4).
- A batch over very many versions reads some of its records twice. Watches read the log, and reads merge documents of over 1 KiB, four at a time (Memory2, Memory3).
- A cluster of one always shows unsent edits (P6). The feed lists a delete of tens of thousands of running sums more than once (D1). A token that cannot read may take a counter past 64 bits (Clients2).
- [The protocol](../docs/protocol.md#storage) lists what format 2 changes. A data folder has a few more small files, which 1.0 ignores.

## What release 1.1 costs

Release 1.1 has only fixes, and was not tuned. Near the end of that work it was compared with 1.0 on one machine of 32 cores, three times each, in turn:

    depot-lab bench depot --records 2000000 --memory 128MiB --duration 20s --seed 1

| the median, and the worst | 1.0 | 1.1 |
| --- | --- | --- |
| processor time for each edit | 19.5; 21.2 µs | 23.3; 24.0 µs |
| bytes on the wire for each edit | 76.3; 76.5 | 79.0; 79.1 |
| bytes written to disk for each edit | 435; 436 | 500; 503, where 450 are allowed |
| resident memory | 150; 150 MiB | 155; 155 MiB |
| data folder | 0.41; 0.41 GiB | 0.45; 0.45 GiB |
| p99 edit-to-everywhere | 95; 663 ms | 240; 6,203 ms |
| save p99 | 21; 494 ms | 82; 1,819 ms |

The host was shared, and the two latencies varied much from run to run, but 1.1 was the slower in each pair. The worst of each are from one pair, in which both waited long for the host's processors. These runs have a twentieth of the records, and are short. The run of 600 members was not repeated.
