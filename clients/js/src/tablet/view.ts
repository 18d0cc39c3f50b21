// The table "view" has the records as the parent had them. The table "overlay" has, for just the keys with pending
// operations, those records with the operations laid over them. Both are keyed by UTF-8, which sorts as a scan must.
import { inheriting } from "./ancestry.js";
import { compareText, utf8 } from "./codec.js";
import { result, type Transaction } from "./database.js";
import { shrink } from "./fields.js";
import { apply, type Change, isEmpty, lookAlike, nothing, type Stored } from "./record.js";
import { closeClaimed } from "./streams.js";
import { keepVouchers } from "./vouchers.js";

export interface Entry {
  key: string;
  record: Stored;
}

/**
 * A comparison stages its records in place. Each names the install that will show it, and keeps the record to show
 * until then. So an install of any size is one small write, and holds up no save.
 */
interface Row extends Entry {
  install?: number;
  prior?: Stored;
  /** The same as `install`, and indexed, if the row has a prior. */
  untidy?: number;
}

function installed(tx: Transaction, row?: Row): Stored {
  return ((row?.install ?? 0) > tx.head.installs ? row?.prior : row?.record) ?? nothing;
}

/** Returns a record without its pending operations. */
export async function readView(tx: Transaction, key: string): Promise<Stored> {
  return installed(tx, await tx.get<Row>("view", utf8(key)));
}

/** Returns a record as the tablet shows it. */
export async function readShown(tx: Transaction, key: string): Promise<Stored> {
  const overlaid = tx.head.streams.size > 0 ? tx.get<Entry>("overlay", utf8(key)) : undefined;
  const [overlay, record] = await Promise.all([overlaid, readView(tx, key)]);
  return overlay?.record ?? record;
}

/** Shows a record in place of the view's, or with undefined the view's again. */
export function setOverlay(tx: Transaction, key: string, record?: Stored): void {
  if (record) tx.table("overlay").put({ key, record: shrunk(record) } satisfies Entry, utf8(key));
  else tx.table("overlay").delete(utf8(key));
}

/** Returns the first or the last records that the tablet shows in a range. Fewer than the limit means that there are no more. */
export async function scanShown(
  tx: Transaction,
  range: IDBKeyRange,
  limit: number,
  reverse: boolean,
): Promise<Entry[]> {
  const rows = (table: IDBObjectStore) =>
    reverse ? lastRows(table, range, limit) : result<Row[]>(table.getAll(range, limit));
  const [view, overlay] = await Promise.all([rows(tx.table("view")), rows(tx.table("overlay"))]);
  const shown = new Map([...view, ...overlay].map((row) => [row.key, { key: row.key, record: installed(tx, row) }]));
  return [...shown.values()].sort((a, b) => (reverse ? -1 : 1) * compareText(a.key, b.key)).slice(0, limit);
}

/** getAll only goes forwards, so a cursor first finds where the last rows begin. */
async function lastRows(table: IDBObjectStore, range: IDBKeyRange, limit: number): Promise<Row[]> {
  const request = table.openKeyCursor(range, "prev");
  const last = await result<IDBCursor | null>(request);
  if (!last) return [];
  last.advance(limit);
  const before = await result<IDBCursor | null>(request);
  return result(table.getAll(before ? IDBKeyRange.bound(before.key, range.upper, true, range.upperOpen) : range));
}

/** Returns the next records after a key, with what is staged on top of the view, as a comparison hashes them. */
export function scanStaged(tx: Transaction, after: string, limit: number): Promise<Entry[]> {
  return result(tx.table("view").getAll(after ? IDBKeyRange.lowerBound(utf8(after), true) : null, limit));
}

/** Applies changes to the view, or with `staged` to what the next install will show. It returns their keys. */
export async function changeView(tx: Transaction, changes: Change[], staged: boolean): Promise<string[]> {
  const byKey = new Map<string, Change[]>();
  for (const change of changes) {
    closeClaimed(tx.head, change);
    if (!byKey.get(change.key)?.push(change)) byKey.set(change.key, [change]);
  }
  await keepVouchers(tx, changes);
  const keepsPrior = staged && tx.head.installs > 0;
  const rows = await Promise.all(
    [...byKey].map(([key, [first]]) => (keepsPrior || !first.whole ? tx.get<Row>("view", utf8(key)) : undefined)),
  );
  [...byKey].forEach(([key, ofKey], i) => {
    const row: Row = { key, record: ofKey.reduce<Stored>(applyInheriting, rows[i]?.record ?? nothing) };
    const prior = installed(tx, rows[i]);
    if (staged) row.install = tx.head.installs + 1;
    if (staged && !isEmpty(prior)) [row.prior, row.untidy] = [prior, row.install];
    store(tx, row);
  });
  return [...byKey.keys()];
}

function applyInheriting(record: Stored, change: Change): Stored {
  return apply(record, inheriting(change, record));
}

/**
 * Puts a comparison's records in the place of overlays that show the same and have outlived their operations.
 * It returns those changes. They need no staging, so a store that has shed its outbox does not hold them twice.
 */
export async function takeOverShed(tx: Transaction, changes: Change[]): Promise<Set<Change>> {
  const shed = [...tx.head.streams.values()].some(({ receipt, dropped }) => receipt < dropped);
  const taken = new Set<Change>();
  for (const change of shed ? changes.filter(({ whole }) => whole) : []) {
    const overlay = await tx.get<Entry>("overlay", utf8(change.key));
    if (!overlay || !lookAlike(overlay.record, change)) continue;
    if (await result(tx.table("outbox").index("keys").getKey(change.key))) continue;
    setOverlay(tx, change.key, undefined);
    store(tx, { key: change.key, record: apply(nothing, change) });
    taken.add(change);
  }
  await keepVouchers(tx, [...taken]);
  return taken;
}

/** Drops some of the records that installs have replaced, and reports whether there may be more. */
export async function tidyView(tx: Transaction, limit: number): Promise<boolean> {
  const rows = await result<Row[]>(
    tx.table("view").index("untidy").getAll(IDBKeyRange.upperBound(tx.head.installs), limit),
  );
  for (const { key, record } of rows) store(tx, { key, record });
  return rows.length === limit;
}

function store(tx: Transaction, row: Row): void {
  if (isEmpty(row.record) && !row.prior) tx.table("view").delete(utf8(row.key));
  else tx.table("view").put({ ...row, record: shrunk(row.record) }, utf8(row.key));
}

function shrunk(record: Stored): Stored {
  return { ...record, versions: record.versions.map(shrink) };
}
