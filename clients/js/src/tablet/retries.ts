// The table "retries" has the answer to each write that was given an idempotency key, stored together with that write.
import { OutcomeUnknown } from "../errors.js";
import type { Written } from "../records.js";
import { isAside } from "./aside.js";
import { byteLength, hex, Writer } from "./codec.js";
import { result, type Transaction } from "./database.js";
import type { Intent } from "./intent.js";
import { refusal } from "./refusal.js";

/** A page that was closed before its answer may not be opened again for weeks. */
const keptForMs = 30 * 24 * 3600_000;
/** Each new entry clears more than one that has expired, so the table shrinks. */
const clearedAtOnce = 4;
const keyBytesMax = 255;

interface Retry {
  fingerprint: string;
  answers: Written[];
  time: number;
}

/** Calls `save` unless a write with that key has been saved, and then repeats its answer. */
export async function once(
  tx: Transaction,
  key: string,
  intents: Intent[],
  save: () => Promise<Written[]>,
): Promise<Written[]> {
  if (byteLength(key) > keyBytesMax)
    throw refusal("bad_request", `an idempotency key may have at most ${keyBytesMax} bytes`);
  const fingerprint = fingerprintOf(intents);
  const first = await tx.get<Retry>("retries", key);
  if (first?.fingerprint === fingerprint) {
    if (!(await isAside(tx, first.answers[0].dot ?? ""))) return first.answers;
    throw new OutcomeUnknown("its first attempt was in doubt, and has been set aside", key);
  }
  if (first) throw refusal("idempotency_mismatch", "the idempotency key was used for a different write");
  const retry: Retry = { fingerprint, answers: await save(), time: Date.now() };
  const table = tx.table("retries");
  const expired = table.index("time").getAllKeys(IDBKeyRange.upperBound(retry.time - keptForMs), clearedAtOnce);
  for (const old of await result<string[]>(expired)) table.delete(old);
  table.put(retry, key);
  return retry.answers;
}

function fingerprintOf(intents: Intent[]): string {
  const w = new Writer();
  for (const { key, value, context, ifMatch, ifAbsent } of intents) {
    w.bytes(JSON.stringify([key, value === undefined, context || "", ifMatch, Boolean(ifAbsent)])).bytes(value ?? "");
  }
  return hex(w.hash());
}
