// The table "retries" has the answer to each write that was given an idempotency key, stored together with that write.
// The members keep a digest of each too, from which a store that replaces an evicted one learns what was made.
import { OutcomeUnknown } from "../errors.js";
import type { Written } from "../records.js";
import { isAside } from "./aside.js";
import { byteLength, hex, Writer } from "./codec.js";
import { result, type Transaction } from "./database.js";
import type { Intent } from "./intent.js";
import { operationsOf } from "./outbox.js";
import { nameOf, spell } from "./record.js";
import { refusal } from "./refusal.js";
import { readSpares } from "./spares.js";
import { readView } from "./view.js";

/** A page that was closed before its answer may not be opened again for weeks. */
const keptForMs = 30 * 24 * 3600_000;
/** The most by which one entry is later than the last, so that a clock which is put right expires none. */
const stepMaxMs = 6 * 3600_000;
/** Each new entry clears more than one that has expired, so the table shrinks. */
const clearedAtOnce = 4;
const keyBytesMax = 255;
/** So many digests fit in the kilobyte that a member takes. */
const handedAtOnce = 11;
/** Stands in a digest for an author who is unknown. */
const nobody = "00000000";
/** Stands for a context of an evicted store. Like that, it gets "bad_context". */
const evictedContext = "evicted";

/** A write that has an idempotency key. */
export interface Keyed {
  key: string;
  /** Sixteen hexadecimal digits each: the hashes of the key and of the write. */
  keyHash: string;
  fingerprint: string;
  /** Eight digits of the hash of its author. */
  sender: string;
  /** The keys of its records. */
  written: string[];
}

/** An entry is under its idempotency key. One that a member supplied is under [keyHash], and has a dot for its answers. */
interface Retry {
  /** A member supplies only its first eight digits. */
  fingerprint: string;
  /** Release 2.0 stored none. */
  sender?: string;
  answers?: Written[];
  dot?: string;
  /** By the table's own clock, which follows the device's in bounded steps. */
  time: number;
  /** By the device's clock. It is `time` if undefined. */
  wallTime?: number;
}

/** A page of the digests that the members keep. */
export interface Recalled {
  retries: { digest: string; dot: string }[];
  /** Where the next page begins. */
  after: string;
}

export function keyed(key: string, intents: Intent[], author: string): Keyed {
  if (byteLength(key) > keyBytesMax)
    throw refusal("bad_request", `an idempotency key may have at most ${keyBytesMax} bytes`);
  const w = new Writer();
  for (const { key, value, context, ifMatch, ifAbsent } of intents) {
    w.bytes(JSON.stringify([key, value === undefined, context || "", ifMatch, Boolean(ifAbsent)])).bytes(value ?? "");
  }
  const written = intents.map((intent) => intent.key);
  return { key, keyHash: hashOf(key), fingerprint: hex(w.hash()), sender: senderOf(author), written };
}

function hashOf(text: string): string {
  return hex(new Writer().bytes(JSON.stringify(text)).hash());
}

function senderOf(author: string): string {
  return hashOf(author).slice(0, 8);
}

/** Returns the sender of a save whose entry has none, if the outbox or its records still show its author. */
async function findSender(tx: Transaction, dot: string, keys: string[]): Promise<string | undefined> {
  const [stream, number] = dot.split("-");
  const signed: { author: string }[] = await operationsOf(tx, stream, Number(number) - 1, Number(number));
  for (const key of keys) {
    const { versions, sums } = await readView(tx, key);
    signed.push(...versions.filter((v) => spell(nameOf(v)) === dot), ...sums.filter((sum) => spell(sum.dot) === dot));
  }
  const found = signed[0] ?? (await readSpares(tx)).find(({ label }) => spell(label) === dot);
  return found && senderOf(found.author);
}

/** Returns the 32 digits that the members keep. */
export function digestOf({ keyHash, fingerprint, sender }: Omit<Keyed, "key" | "written">): string {
  return keyHash + fingerprint.slice(0, 8) + sender;
}

/** Returns the answer to the first attempt, or undefined if there has been none. */
export async function firstAnswer(tx: Transaction, write: Keyed): Promise<Written[] | undefined> {
  const first = (await tx.get<Retry>("retries", write.key)) ?? (await tx.get<Retry>("retries", [write.keyHash]));
  if (!first) return undefined;
  if (!write.fingerprint.startsWith(first.fingerprint))
    throw refusal("idempotency_mismatch", "the idempotency key was used for a different write");
  const answers = first.answers ?? write.written.map(() => ({ dot: first.dot, context: evictedContext, copies: 1 }));
  // This may be a repeat after a change of shift, or another person's own save.
  if ((first.sender ?? (await findSender(tx, answers[0].dot ?? "", write.written))) !== write.sender)
    throw new OutcomeUnknown("the same write was saved under its idempotency key, perhaps by another author", write.key);
  if (await isAside(tx, answers[0].dot ?? ""))
    throw new OutcomeUnknown("its first attempt was in doubt, and has been set aside", write.key);
  return answers;
}

/** Reports whether some save may have been made under an idempotency key. */
export async function mayBeUsed(tx: Transaction, key: string): Promise<boolean> {
  return tx.head.installs === 0 || Boolean((await tx.get("retries", key)) ?? (await tx.get("retries", [hashOf(key)])));
}

export async function rememberAnswer(tx: Transaction, write: Keyed, answers: Written[]): Promise<void> {
  const { key, fingerprint, sender } = write;
  const retry: Retry = { fingerprint, sender, answers, ...(await now(tx)) };
  const table = tx.table("retries");
  const expired = table.index("time").getAllKeys(IDBKeyRange.upperBound(retry.time - keptForMs), clearedAtOnce);
  for (const old of await result<IDBValidKey[]>(expired)) table.delete(old);
  table.put(retry, key);
}

export async function rememberRecalled(tx: Transaction, { retries }: Recalled): Promise<void> {
  const times = await now(tx);
  for (const { digest, dot } of retries) {
    const retry: Retry = { fingerprint: digest.slice(16, 24), sender: digest.slice(24), dot, ...times };
    tx.table("retries").put(retry, [digest.slice(0, 16)]);
  }
}

/** Returns the next digests that a hand-over to the edge with a tag must send, and the key to go on after, if any. */
export async function nextToHandOver(
  tx: Transaction,
  tag: string,
): Promise<{ keep: Recalled["retries"]; after?: IDBValidKey }> {
  const from = tx.head.handOver?.after;
  const [table, range] = [tx.table("retries"), from === undefined ? null : IDBKeyRange.lowerBound(from, true)];
  const keys = await result<(string | [string])[]>(table.getAllKeys(range, handedAtOnce));
  const keep: Recalled["retries"] = [];
  for (const key of keys) {
    const retry = await result<Retry>(table.get(key));
    const dot = retry.dot ?? retry.answers?.[0].dot;
    if (!dot || dot.startsWith(tag) || (await isAside(tx, dot))) continue;
    const keyHash = typeof key === "string" ? hashOf(key) : key[0];
    keep.push({ digest: digestOf({ keyHash, fingerprint: retry.fingerprint, sender: retry.sender ?? nobody }), dot });
  }
  return { keep, after: keys.at(-1) };
}

async function now(tx: Transaction): Promise<Pick<Retry, "time" | "wallTime">> {
  const cursor = await result<IDBCursorWithValue | null>(tx.table("retries").index("time").openCursor(null, "prev"));
  const wallTime = Date.now();
  const last: Pick<Retry, "time" | "wallTime"> = cursor?.value ?? { time: wallTime };
  const step = wallTime - (last.wallTime ?? last.time);
  return { time: last.time + Math.min(Math.max(step, 1), stepMaxMs), wallTime };
}
