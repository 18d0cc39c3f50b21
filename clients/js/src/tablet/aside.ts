// An operation that is set aside is kept for good in the table "meta", and is pushed without its writes.
import { result, type Transaction } from "./database.js";
import { operationsOf, type Queued } from "./outbox.js";

function asideRange(): IDBKeyRange {
  return IDBKeyRange.bound(["aside"], ["aside", []]);
}

export function readAside(tx: Transaction): Promise<Queued[]> {
  return result(tx.table("meta").getAll(asideRange()));
}

export function countAside(tx: Transaction): Promise<number> {
  return result(tx.table("meta").count(asideRange()));
}

/** Returns the streams that have had operations set aside. */
export async function streamsAside(tx: Transaction): Promise<Set<string>> {
  const keys = await result<string[][]>(tx.table("meta").getAllKeys(asideRange()));
  return new Set(keys.map(([, stream]) => stream));
}

/** Reports whether the operation with a label, as the API spells that, has been set aside. */
export async function isAside(tx: Transaction, label: string): Promise<boolean> {
  const [stream, number] = label.split("-");
  return (await tx.get("meta", ["aside", stream, Number(number)])) !== undefined;
}

export async function keepAside(tx: Transaction, stream: string, number: number): Promise<void> {
  for (const operation of await operationsOf(tx, stream, number - 1, number)) {
    tx.table("meta").put(operation, ["aside", stream, number]);
    tx.head.lostAt = Date.now();
  }
}
