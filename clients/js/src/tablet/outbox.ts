// The table "outbox" has each operation from when it is acknowledged until every member has it.
import type { Written } from "../records.js";
import { cite } from "./citations.js";
import { encodeContext, issuedAt } from "./context.js";
import { result, type Stream, type Transaction } from "./database.js";
import { countedBytes, layOver, type Operation, type Write } from "./effect.js";
import type { Hello, Receipt } from "./frames.js";
import type { Intent } from "./intent.js";
import { checkCall, judge } from "./judge.js";
import { noteChange } from "./log.js";
import { type Clock, clientKey, type Dot, raise, spell } from "./record.js";
import { refusal } from "./refusal.js";
import { encodedBytes } from "./requests.js";
import { keepSpares, narrowSpares } from "./spares.js";
import { countPending, isPending, madeThrough, nextLabel } from "./streams.js";
import { readShown, readView, setOverlay } from "./view.js";

/** It is half of what a push may have, and all that a home allows for an operation's counters. */
const operationBytesMax = 16 << 20;

export interface Queued extends Operation {
  /** Those of its writes, for the index. */
  keys: string[];
  /** How many installs had been made when it was written, which chooses the clock that it is pushed with. */
  installs: number;
  /** The dot of its stream's receipt for it, if the view has had that. */
  receipt?: Dot;
}

/** An operation's key sorts in the order of writing, and says enough that most lookups need not load the operation. */
export type Place = [sequence: number, stream: string, number: number, bytes: number];

/** Judges some writes, and unless one is refused, adds them to the outbox as one operation. */
export async function enqueue(tx: Transaction, intents: Intent[], author: string, retry?: string): Promise<Written[]> {
  const { head } = tx;
  const keys = intents.map(({ key }) => key);
  const [hello, records, views, places] = await Promise.all([
    tx.get<Hello>("meta", "hello"),
    Promise.all(keys.map((key) => readShown(tx, key))),
    Promise.all(keys.map((key) => readView(tx, key))),
    Promise.all(keys.map((key) => latestOn(tx, key))),
  ]);
  if (!hello) throw new Error("a tablet that holds records has had no hello");
  checkCall(intents, records);
  const earlier = places.filter((place) => place !== undefined).map(([, origin, counter]) => ({ origin, counter }));
  const label = nextLabel(head, hello, earlier);
  const signature = { label, author, edge: hello.edge, time: Date.now() };
  const pending = [...head.streams].map(([origin, s]) => ({ origin, after: madeThrough(s), through: s.last }));
  const verdicts = intents.map((intent, i) => judge(intent, records[i], signature, head, pending, views[i]));
  for (const [i, { write }] of verdicts.entries()) {
    const { context } = intents[i];
    checkNames(write);
    cite(write, head, context ? issuedAt(context) : head.sequence);
  }

  const latest: Clock = new Map();
  for (const other of earlier) if (other.origin !== label.origin) raise(latest, other);
  const after = [...latest].map(([origin, counter]) => ({ origin, counter }));
  const operation: Queued = {
    ...signature,
    after,
    retry,
    writes: verdicts.map(({ write }) => write),
    keys,
    installs: head.installs,
  };
  const bytes = encodedBytes(operation);
  const counted = operation.writes.reduce((sum, write) => sum + countedBytes(write), 0);
  if (Math.max(bytes, counted) > operationBytesMax)
    throw refusal(
      "too_large",
      `with its contexts and its counters' paths, a batch may have at most ${operationBytesMax} bytes`,
    );
  noteChange(tx, keys);
  tx.table("outbox").put(operation, [head.sequence, label.origin, label.counter, bytes] satisfies Place);
  return verdicts.map(({ write, after: record, answer }) => {
    setOverlay(tx, write.key, record);
    const written = { dot: spell(label), context: encodeContext(answer, write.key, head), copies: 1 };
    return write.value instanceof Uint8Array ? { ...written, siblings: record.versions.length } : written;
  });
}

/** Release 2.0 stored labels that a number cannot hold. No member makes a write that names one, and it would block its stream. */
function checkNames({ key, replaces, offsets, thins, ancestry }: Write): void {
  const dots = [...replaces, ...[...offsets, ...thins].map(({ dot }) => dot)];
  const ranges = [...(ancestry?.known ?? []), ...(ancestry?.hearsay ?? [])];
  if (![...dots.map(({ counter }) => counter), ...ranges.map(({ through }) => through)].every(Number.isSafeInteger))
    throw refusal("bad_request", `a faulty edge has written "${clientKey(key)}": replace that value at a member`);
}

async function latestOn(tx: Transaction, key: string): Promise<Place | undefined> {
  const cursor = await result<IDBCursor | null>(tx.table("outbox").index("keys").openKeyCursor(key, "prev"));
  return cursor?.primaryKey as Place | undefined;
}

function labelRange(stream: string, after: number, through: number): IDBKeyRange {
  return IDBKeyRange.bound([stream, after + 1], [stream, through]);
}

/** Returns a stream's operations with after < number ≤ through. */
export async function operationsOf(tx: Transaction, stream: string, after: number, through: number): Promise<Queued[]> {
  return after < through
    ? result(
        tx
          .table("outbox")
          .index("label")
          .getAll(labelRange(stream, after, through)),
      )
    : [];
}

async function placesOf(tx: Transaction, stream: string, after: number, through: number): Promise<Place[]> {
  return after < through
    ? result(
        tx
          .table("outbox")
          .index("label")
          .getAllKeys(labelRange(stream, after, through)),
      )
    : [];
}

/** Returns the number of a stream's first operation in the table, or of its next if it has none. */
export async function firstKept(tx: Transaction, id: string, { dropped, last }: Stream): Promise<number> {
  if (dropped === last) return last + 1;
  const labels = tx.table("outbox").index("label");
  return (await result<Place | undefined>(labels.getKey(labelRange(id, dropped, last))))?.[2] ?? last + 1;
}

/** Deletes a stream's operations up to a number, and leaves the head as it is. */
export async function deleteOperations(tx: Transaction, id: string, through: number): Promise<void> {
  const dropped = tx.head.streams.get(id)?.dropped ?? through;
  for (const place of await placesOf(tx, id, dropped, through)) tx.table("outbox").delete(place);
}

/** Returns a stream's next operations after a number, up to a count and a size. The first may be larger. */
export async function nextOperations(
  tx: Transaction,
  stream: string,
  after: number,
  count: number,
  bytes: number,
): Promise<Queued[]> {
  let [through, room] = [after, bytes];
  for (const [, , number, size] of await placesOf(tx, stream, after, after + count)) {
    room -= size;
    if (room >= 0 || through === after) through = number;
  }
  return operationsOf(tx, stream, after, through);
}

/** Returns where the oldest pending operation is. It follows no other pending one, though it may be in a later stream. */
export async function firstPending(tx: Transaction): Promise<{ stream: string; after: number } | undefined> {
  const firsts = [...tx.head.streams].map(async ([id, stream]) => {
    const after = madeThrough(stream);
    const places = await placesOf(tx, id, after, after + 1);
    return places.map(([sequence]) => ({ sequence, stream: id, after }));
  });
  return (await Promise.all(firsts)).flat().sort((a, b) => a.sequence - b.sequence)[0];
}

/** Returns the age of the oldest pending operation, or 0 if there is none. */
export async function oldestPendingMs(tx: Transaction): Promise<number> {
  const firsts = [...tx.head.streams].map(([id, stream]) =>
    operationsOf(tx, id, madeThrough(stream), madeThrough(stream) + 1),
  );
  return Math.max(0, ...(await Promise.all(firsts)).flat().map(({ time }) => Date.now() - time));
}

/**
 * Gives the streams their receipts, after the view has changed at some keys, and brings the overlay up to date.
 * It returns the keys that may now show something else.
 */
export async function rebase(tx: Transaction, changed: string[] | "all", receipts: Clock): Promise<string[]> {
  const keys = new Set(changed === "all" ? [] : changed);
  const hadPending = countPending(tx.head) > 0;
  for (const [id, stream] of tx.head.streams) {
    const before = madeThrough(stream);
    stream.receipt = Math.max(receipts.get(id) ?? 0, changed === "all" ? 0 : stream.receipt);
    if (madeThrough(stream) < before) stream.disk = 0; // its home may not know that it has lost them
    if (stream.receipt < stream.dropped) stream.open = false; // its home would wait for the operations between
    const through = changed === "all" ? stream.last : madeThrough(stream);
    for (const operation of await operationsOf(tx, id, Math.min(before, madeThrough(stream)), through)) {
      for (const key of operation.keys) keys.add(key);
    }
  }
  if (changed === "all") tx.table("overlay").clear(); // it may show operations that have been shed
  if (hadPending || countPending(tx.head) > 0) await layPending(tx, [...keys]);
  return [...keys];
}

async function layPending(tx: Transaction, keys: string[]): Promise<void> {
  const outbox = tx.table("outbox");
  const loaded = new Map<number, Promise<Queued>>(); // a batch is loaded once for all its keys
  const load = (place: Place) => {
    const operation = loaded.get(place[0]) ?? result<Queued>(outbox.get(place));
    loaded.set(place[0], operation);
    return operation;
  };
  const lay = async (key: string) => {
    const places = await result<Place[]>(outbox.index("keys").getAllKeys(key));
    const pending = await Promise.all(places.filter(([, id, number]) => isPending(tx.head, id, number)).map(load));
    if (pending.length === 0) return setOverlay(tx, key, undefined);
    let record = await readView(tx, key);
    for (const operation of pending) record = layOver(record, operation.writes[operation.keys.indexOf(key)], operation);
    setOverlay(tx, key, record);
  };
  await Promise.all(keys.map(lay));
}

/** Notes that every member has some operations, and makes spares of all that are both stable and in the view. */
export async function dropStable(tx: Transaction, stable: Clock): Promise<void> {
  const leaving = [...tx.head.streams].map(([id, stream]) => {
    stream.stable = Math.max(stream.stable, stable.get(id) ?? 0);
    return { id, stream, through: Math.min(stream.stable, madeThrough(stream)) };
  });
  const places = await Promise.all(leaving.map(({ id, stream, through }) => placesOf(tx, id, stream.dropped, through)));
  const narrow = await keepSpares(tx, places.flat());
  for (const { id, stream, through } of leaving) {
    await deleteOperations(tx, id, through);
    stream.dropped = Math.max(stream.dropped, through);
    if (!stream.open && stream.dropped === stream.last) tx.head.streams.delete(id);
  }
  if (narrow) await narrowSpares(tx);
}

/**
 * Keeps the clock from before an install, in the table "clocks", for the operations that were written under it.
 * A visit to a member that is cut off then cannot hold those up at their home.
 */
export async function keepClock(tx: Transaction, clock: Clock): Promise<void> {
  const [oldest] = await result<Queued[]>(tx.table("outbox").getAll(null, 1));
  tx.table("clocks").put(clock, tx.head.installs);
  tx.table("clocks").delete(IDBKeyRange.upperBound(oldest?.installs ?? Infinity, true));
}

/** Returns the clock that an operation's home must cover. That leaves out any edit that has since been lost. */
export async function clockOf(tx: Transaction, operation: Queued, present: Clock): Promise<Clock> {
  const met: Clock = new Map();
  for (const [origin, counter] of (await tx.get<Clock>("clocks", operation.installs)) ?? present) {
    raise(met, { origin, counter: Math.min(counter, present.get(origin) ?? 0) });
  }
  return met;
}

/** Keeps each receipt's dot with its operation, in case the receipt itself is given up. */
export async function noteReceipts(tx: Transaction, receipts: Receipt[]): Promise<void> {
  const outbox = tx.table("outbox");
  for (const { origin, counter, dot } of receipts) {
    if (!tx.head.streams.has(origin)) continue;
    for (const place of await placesOf(tx, origin, counter - 1, counter)) {
      outbox.put({ ...(await result<Queued>(outbox.get(place))), receipt: dot }, place);
    }
  }
}

/** Returns the last of a stream's receipts that the view has had, and whose edit a clock covers. */
export async function survivingReceipt(tx: Transaction, id: string, stream: Stream, clock: Clock): Promise<Dot> {
  const made = await operationsOf(tx, id, stream.dropped, madeThrough(stream));
  const covered = made.filter(({ receipt }) => receipt && receipt.counter <= (clock.get(receipt.origin) ?? 0));
  return covered.at(-1)?.label ?? { origin: id, counter: 0 };
}
