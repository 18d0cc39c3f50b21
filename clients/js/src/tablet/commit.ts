// Makes what a pull has brought part of the view.
import type { Transaction } from "./database.js";
import type { Commit } from "./frames.js";
import { noteChange } from "./log.js";
import { dropStable, keepClock, noteReceipts, rebase, survivingReceipt } from "./outbox.js";
import { type Change, type Clock, type Dot, raise } from "./record.js";
import { closeStreams } from "./streams.js";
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

/** Ends a comparison, and shows all that it has staged. */
export async function install(tx: Transaction, commit: Commit, url: string): Promise<void> {
  const [before, clock] = [(await readProgress(tx)).clock, raised(commit.clock)];
  const receipts = raised(commit.receipts);
  const missing = [...tx.head.streams].filter(([id]) => commit.givenUp && !receipts.has(id));
  const givenUp = await Promise.all(missing.map(([id, stream]) => survivingReceipt(tx, id, stream, clock)));
  raised(givenUp, receipts);
  if (commit.lost) {
    tx.head.lostAt = Date.now();
    closeStreams(tx.head); // the view may have lost the sums that their next increments would have to continue
  }
  await keepClock(tx, before);
  tx.head.installs++;
  tx.head.currentAt = Date.now() - commit.lagMs;
  writeProgress(tx, { clock, position: commit.position, url });
  await noteReceipts(tx, commit.receipts);
  await rebase(tx, "all", receipts);
  await dropStable(tx, raised(givenUp));
  noteChange(tx, "all");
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
    tx.head.currentAt = Date.now() - last.lagMs;
    const receipts = commits.flatMap((commit) => commit.receipts);
    await noteReceipts(tx, receipts);
    const keys = await rebase(tx, await changeView(tx, changes, false), raised(receipts));
    if (keys.length > 0) noteChange(tx, keys);
  }
  await dropStable(tx, raised(stable));
}
