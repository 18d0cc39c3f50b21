// Every member may be restored from a backup. So an operation that leaves the outbox is kept for a while longer, in the
// table "meta", as a spare. If its receipt goes back, it is pending again. internal/edge/outbox/spare.go is the same in Go.
import { result, type Stream, type Transaction } from "./database.js";
import { continuedBy } from "./effect.js";
import { parsePatch } from "./fields.js";
import type { Place, Queued } from "./outbox.js";
import { includes } from "./prefixes.js";
import { type Clock, clientKey, spell } from "./record.js";

/** The most by which a clock that is put right ages a spare. */
const stepMaxMs = 24 * 3600_000;
/** It outlasts the gap between any sensible backups. */
const spareLifeMs = 7 * 24 * 3600_000 + stepMaxMs;
const spareBytesMax = 16 << 20;
/** About what storage adds to an operation. */
const rowBytes = 1 << 10;

/** `before` counts the bytes of all earlier spares, so one range of keys has all that no longer fit. */
type Key = [kind: "spare", before: number, time: number, ...Place];

interface Spare extends Pick<Stream, "home" | "token"> {
  operation: Queued;
  /** Once it is emptied, its writes of the keys that are still wanted. They are set aside if the members lose them. */
  remains?: Queued;
}

function sparesBelow(before = Infinity): IDBKeyRange {
  return IDBKeyRange.bound(["spare"], ["spare", before]);
}

async function endKey(tx: Transaction, direction: IDBCursorDirection): Promise<Key | undefined> {
  const cursor = await result<IDBCursor | null>(tx.table("meta").openKeyCursor(sparesBelow(), direction));
  return cursor?.key as Key | undefined;
}

function isUnwanted(tx: Transaction, key: string): boolean {
  return !includes(tx.head.wanted, clientKey(key));
}

/** Returns the labels of the operations whose running sums one adds to. */
function continuedLabels({ label, writes }: Queued): string[] {
  return writes
    .flatMap(({ value, offsets }) =>
      typeof value === "string" && offsets.length > 0 ? continuedBy(parsePatch(value), offsets, label) : [],
    )
    .map(({ dot }) => spell(dot));
}

/**
 * Empties the spares with keys that are no longer wanted. Each keeps its place, so that its stream has no gap.
 * A batch goes whole. So do the earlier spares of its keys, since those could bring back what it deleted,
 * and the later ones that continue its running sums, since those would count its increments.
 */
export async function narrowSpares(tx: Transaction): Promise<void> {
  const meta = tx.table("meta");
  const keys = await result<Key[]>(meta.getAllKeys(sparesBelow()));
  const spares = (await result<Spare[]>(meta.getAll(sparesBelow())))
    .map((spare, i) => ({ spare, key: keys[i], whole: spare.remains ?? spare.operation, label: spell(spare.operation.label) }))
    .sort((a, b) => a.key[3] - b.key[3]); // as they were written
  const due = new Set(spares.filter(({ spare }) => spare.remains).map(({ label }) => label));
  for (let known = -1; due.size > known;) {
    known = due.size;
    const emptied = new Set<string>();
    for (const { whole, label } of [...spares].reverse()) {
      if (whole.keys.some((key) => isUnwanted(tx, key) || emptied.has(key))) due.add(label);
      if (due.has(label)) for (const key of whole.keys) emptied.add(key);
    }
    for (const { whole, label } of due.size > 0 ? spares : []) {
      if (!due.has(label) && continuedLabels(whole).some((earlier) => due.has(earlier))) due.add(label);
    }
  }
  for (const { spare, key, whole } of spares.filter(({ label }) => due.has(label))) {
    const writes = whole.writes.filter(({ key }) => !isUnwanted(tx, key));
    if (spare.remains && writes.length === whole.writes.length) continue;
    spare.remains = { ...whole, keys: writes.map(({ key }) => key), writes };
    spare.operation = { ...whole, keys: [], writes: [], after: [] };
    meta.put(spare, key);
  }
}

/** Returns the time by which spares age. It follows the device's clock in bounded steps. */
function spareTime({ head }: Transaction): number {
  const wallTime = Date.now();
  const last = head.spareClock ?? { time: wallTime, wallTime };
  head.spareClock = { time: last.time + Math.min(Math.max(wallTime - last.wallTime, 0), stepMaxMs), wallTime };
  return head.spareClock.time;
}

/** Reports whether an operation is kept as a spare. */
export async function isSpare(tx: Transaction, stream: string, number: number): Promise<boolean> {
  if (number === 0) return false;
  const matches = (key?: Key) => key?.[4] === stream && key[5] === number;
  if (matches(await endKey(tx, "prev"))) return true;
  return (await result<Key[]>(tx.table("meta").getAllKeys(sparesBelow()))).some(matches);
}

/**
 * Copies some operations that are about to leave the outbox. It reports whether {@link narrowSpares} is due.
 * Spares are dropped in the order in which they are kept. That must be the order of writing, or a put could outlast its delete.
 */
export async function keepSpares(tx: Transaction, places: Place[]): Promise<boolean> {
  if (places.length === 0) return false;
  places.sort(([a], [b]) => a - b);
  const [meta, newest] = [tx.table("meta"), await endKey(tx, "prev")];
  let total = newest ? newest[1] + newest[6] + rowBytes : 0;
  const keys = places.map((place): Key => {
    const before = total;
    total += place[3] + rowBytes;
    return ["spare", before, spareTime(tx), ...place];
  });
  const keep = async (key: Key) => {
    const operation = await result<Queued>(tx.table("outbox").get(key.slice(3)));
    const { home, token } = tx.head.streams.get(key[4]) as Stream;
    meta.put({ operation, home, token } satisfies Spare, key);
    return operation.keys;
  };
  const written = await Promise.all(keys.filter(([, before]) => before >= total - spareBytesMax).map(keep));
  meta.delete(sparesBelow(total - spareBytesMax));
  return places[0][0] <= (tx.head.narrowedAt ?? 0) || written.flat().some((key) => isUnwanted(tx, key));
}

export async function expireSpares(tx: Transaction): Promise<void> {
  const expired = (key?: Key) => key && spareTime(tx) - key[2] >= spareLifeMs;
  if (!expired(await endKey(tx, "next"))) return;
  const keys = await result<Key[]>(tx.table("meta").getAllKeys(sparesBelow()));
  tx.table("meta").delete(sparesBelow(keys.find((key) => !expired(key))?.[1]));
}

/** Reports whether there were any. It makes no put, and so works on full storage. */
export async function dropSpares(tx: Transaction): Promise<boolean> {
  if (!(await endKey(tx, "next"))) return false;
  tx.table("meta").delete(sparesBelow());
  return true;
}

export async function readSpares(tx: Transaction): Promise<Queued[]> {
  const spares = await result<Spare[]>(tx.table("meta").getAll(sparesBelow()));
  return spares.map(({ operation, remains }) => remains ?? operation);
}

/** Returns the streams that have spares. */
export async function spareStreams(tx: Transaction): Promise<string[]> {
  return [...new Set((await result<Key[]>(tx.table("meta").getAllKeys(sparesBelow()))).map((key) => key[4]))];
}

/**
 * Returns to the outbox the spares that an install's receipts lack. `clock` is the view's before that install.
 * Those of streams whose receipts are `unknown` are dropped. It returns the remains of the emptied ones.
 */
export async function reviveSpares(
  tx: Transaction,
  receipts: Clock,
  clock: Clock,
  unknown: (stream: string) => boolean,
): Promise<Queued[]> {
  const [{ streams }, meta] = [tx.head, tx.table("meta")];
  const unsent: Queued[] = [];
  for (const key of (await result<Key[]>(meta.getAllKeys(sparesBelow()))).reverse()) {
    const [, , , ...place] = key;
    const [, id, number] = place;
    const adjoins = number === (streams.get(id)?.dropped ?? number); // a stream's operations in the outbox have no gap
    if (!unknown(id) && (number <= (receipts.get(id) ?? 0) || !adjoins)) continue;
    const { operation, remains, home, token } = await result<Spare>(meta.get(key));
    meta.delete(key);
    if (unknown(id)) continue;
    const stream = streams.get(id) ?? { home, token, disk: 0, open: false, last: number, receipt: number };
    streams.set(id, { ...stream, stable: number - 1, dropped: number - 1 });
    tx.table("outbox").put(operation, place);
    if (!(await tx.get("clocks", operation.installs))) tx.table("clocks").put(clock, operation.installs);
    if (remains) unsent.push(remains);
  }
  return unsent;
}
