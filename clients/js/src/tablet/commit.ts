// Makes what a pull has brought part of the view.
import { keepOrphans } from "./aside.js";
import { keepCitations, takeCitations } from "./citations.js";
import { hex, utf8 } from "./codec.js";
import { result, type Transaction } from "./database.js";
import type { Commit, Hello } from "./frames.js";
import { noteChange } from "./log.js";
import {
  deleteOperations,
  dropStable,
  keepClock,
  noteReceipts,
  operationsOf,
  rebase,
  survivingReceipt,
} from "./outbox.js";
import { type Change, type Clock, type Dot, raise } from "./record.js";
import { readSpares, reviveSpares } from "./spares.js";
import { closeStreams, heardTags } from "./streams.js";
import { changeView } from "./view.js";

/** How far the view has come. It is kept apart from the head, since the clock is large and no read needs it. */
export interface Progress {
  clock: Clock;
  /** Empty while there is none, and while records are staged. */
  position: Uint8Array;
  /** The address of the parent that gave the position. */
  url?: string;
}

export async function readProgress(tx: Transaction): Promise<Progress> {
  return (await tx.get<Progress>("meta", "progress")) ?? { clock: new Map(), position: new Uint8Array() };
}

function writeProgress(tx: Transaction, progress: Progress): void {
  tx.table("meta").put(progress, "progress");
}

/** Comes before the first record is staged, so that every pull compares until there has been an install. */
export async function forgetPosition(tx: Transaction): Promise<void> {
  writeProgress(tx, { ...(await readProgress(tx)), position: new Uint8Array() });
}

function raised(dots: Dot[], clock: Clock = new Map()): Clock {
  for (const dot of dots) raise(clock, dot);
  return clock;
}

/** Keeps the saves that the members have lost, and completes `receipts` with those that the install cannot give. */
async function reckonLosses(tx: Transaction, commit: Commit, receipts: Clock, before: Clock): Promise<void> {
  const hello = await result<Hello>(tx.table("meta").get("hello"));
  const [heard, clock] = [heardTags(hello), raised(commit.clock)];
  const unheard = (id: string) => !heard.includes(id.slice(0, 6));
  const listed = new Set(receipts.keys());
  const unknown = (id: string) => unheard(id) || (commit.givenUp && !listed.has(id));
  if (commit.lost) {
    tx.head.lostAt = Date.now();
    closeStreams(tx.head); // the view may have lost the sums that their next increments would have to continue
    const emptied = (key: string) => hello.given_up?.some(([from, to]) => from <= key && key < to);
    const mayBeLost = (id: string, key: string) => unheard(id) || (emptied(hex(utf8(key))) ?? commit.givenUp);
    for (const [id, stream] of tx.head.streams)
      await keepOrphans(tx, await operationsOf(tx, id, stream.dropped, stream.receipt), mayBeLost);
    await keepOrphans(tx, await readSpares(tx), mayBeLost);
    await keepOrphans(tx, await reviveSpares(tx, receipts, before, unknown), () => true);
  }
  for (const [id, stream] of [...tx.head.streams].filter(([id]) => unknown(id))) {
    const made = unheard(id) ? stream.receipt : (await survivingReceipt(tx, id, stream, clock)).counter;
    receipts.set(id, made);
    if (unheard(id)) continue;
    // They leave no spares, or a later install would take the receipt that was given up for a loss.
    await deleteOperations(tx, id, made);
    stream.dropped = Math.max(stream.dropped, made);
  }
}

/** Ends a comparison, and shows all that it has staged. */
export async function install(tx: Transaction, commit: Commit, url: string): Promise<void> {
  const [before, clock] = [(await readProgress(tx)).clock, raised(commit.clock)];
  const receipts = raised(commit.receipts);
  await reckonLosses(tx, commit, receipts, before);
  await keepClock(tx, before);
  tx.head.installs++;
  tx.head.currentAt = Date.now() - commit.lagMs;
  writeProgress(tx, { clock, position: commit.position, url });
  await noteReceipts(tx, commit.receipts);
  await rebase(tx, "all", receipts);
  // What an earlier pull called stable may have been lost since. This one will say so again.
  for (const stream of tx.head.streams.values()) stream.stable = stream.dropped;
  await dropStable(tx, new Map());
  noteChange(tx, "all");
  keepCitations(tx.head);
  takeCitations(tx.head, commit.position);
}

/** What has come since the last transaction, up to a commit. */
export interface Run {
  changes: Change[];
  commits: Commit[];
  stable: Dot[];
}

export async function advance(tx: Transaction, { changes, commits, stable }: Run, url: string): Promise<void> {
  const last = commits.at(-1);
  if (last) {
    const added = changes.flatMap(({ versions }) => versions.map(({ dot }) => dot));
    const clock = raised([...added, ...commits.flatMap((commit) => commit.clock)], (await readProgress(tx)).clock);
    writeProgress(tx, { clock, position: last.position, url });
    takeCitations(tx.head, last.position);
    tx.head.currentAt = Date.now() - last.lagMs;
    const receipts = commits.flatMap((commit) => commit.receipts);
    await noteReceipts(tx, receipts);
    const keys = await rebase(tx, await changeView(tx, changes, false), raised(receipts));
    if (keys.length > 0) noteChange(tx, keys);
  }
  await dropStable(tx, raised(stable));
}
