// An operation that is set aside is kept for good in the table "meta", and is pushed without its writes.
import { utf8 } from "./codec.js";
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

function keep(tx: Transaction, operation: Queued): void {
  tx.table("meta").put(operation, ["aside", operation.label.origin, operation.label.counter]);
  tx.head.lostAt = Date.now();
}

export async function keepAside(tx: Transaction, stream: string, number: number): Promise<void> {
  for (const operation of await operationsOf(tx, stream, number - 1, number)) keep(tx, operation);
}

/** Sets aside each operation with a key that the coming install changes, and that the members may have lost. */
export async function keepOrphans(
  tx: Transaction,
  operations: Queued[],
  mayBeLost: (stream: string, key: string) => boolean,
): Promise<void> {
  for (const operation of operations) {
    const keys = operation.keys.filter((key) => mayBeLost(operation.label.origin, key));
    const rows = await Promise.all(keys.map((key) => tx.get<{ install?: number }>("view", utf8(key))));
    if (rows.some((row) => (row?.install ?? 0) > tx.head.installs)) keep(tx, operation);
  }
}
