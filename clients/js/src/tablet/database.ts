// The tablet's IndexedDB database, which all its tabs share. Every call reads its state afresh, in one transaction.
import { DepotError } from "../errors.js";
import { sleep } from "../transport.js";
import type { Citation } from "./citations.js";
import { randomHex } from "./codec.js";
import type { Moment } from "./context.js";
import { refusal } from "./refusal.js";
import { isFull, Reserve } from "./reserve.js";

/** A numbered run of operations, which are made in order. */
export interface Stream {
  home: number;
  /** The home's disk when the stream began, or 0 once its receipt has gone back. */
  disk: number;
  /** Whether new operations may join it. */
  open: boolean;
  /** Its operations may wait for pending ones in other streams. */
  follows?: boolean;
  /** The token under which it was written, for when the present one is refused for its keys or is another edge's. */
  token?: string;
  /** The number of its latest operation. */
  last: number;
  /** The last number whose effect the view has. Later operations are pending. */
  receipt: number;
  /** The last number that every member is known to have. */
  stable: number;
  /** The last number that has left the outbox. */
  dropped: number;
  /** The last number that may be set aside if its home finds it in doubt. */
  asideThrough?: number;
}

/** The small state that every transaction reads. */
export interface Head extends Moment {
  /** How many comparisons have been installed. */
  installs: number;
  /** The prefixes that were last asked for, and those that the view has. */
  wanted: string[];
  held: string[];
  /** Those that are open or have operations in the outbox, the oldest first. */
  streams: Map<string, Stream>;
  /** Those of earlier views, the oldest first, and then the present view's. */
  cited?: Citation[];
  /** The pull that began last. No other may change the view. */
  pull?: string;
  /** The token of the last pull that was answered, by the tag of each edge that has streams here or is the present one. */
  tokens?: Record<string, string>;
  /** How far a new store has read the members' list of its edge's idempotency keys. */
  recalled?: string;
  /** It has read all of that list. */
  hasRecalled?: boolean;
  /** Set until the keys of saves that it made as another edge are in the present one's list. It has the last that is. */
  handOver?: { after?: IDBValidKey };
  /** When the view was last current, by this device's clock. */
  currentAt?: number;
  /** When edits that the tablet had shown were last found to be lost. */
  lostAt?: number;
  /** The sequence at which a prefix was last dropped. Spares up to that may have to be emptied. */
  narrowedAt?: number;
  /** The clock by which spares age, and the device's when that last moved. */
  spareClock?: { time: number; wallTime: number };
}

/** Each table is described by the file that owns it: view.ts, outbox.ts, log.ts and retries.ts. */
const tables = ["meta", "view", "overlay", "outbox", "clocks", "log", "retries"] as const;

/** Release 2.0 opens version 1. A tab of it must be shut out, since it keeps no spares and sends none again. */
export const storeVersion = 2;

const readAttempts = 4;
const reconnectMs = 100;

/** The browser reports an abort if it loses its storage's process, even if that had committed. */
export function isStorageFailure(error: unknown): boolean {
  return error instanceof DepotError && error.code === "storage_failed";
}

export function result<T>(request: IDBRequest): Promise<T> {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });
}

export class Transaction {
  constructor(
    readonly raw: IDBTransaction,
    /** A transaction that writes stores this at its end, if it has changed. */
    readonly head: Head,
  ) {}

  table(name: (typeof tables)[number]): IDBObjectStore {
    return this.raw.objectStore(name);
  }

  get<T>(table: (typeof tables)[number], key: IDBValidKey): Promise<T | undefined> {
    return result(this.table(table).get(key));
  }
}

export class Database {
  readonly reserve: Reserve;
  /** The tokens whose edges' lists have this store's idempotency keys. They outlast an eviction. */
  formerTokens: string[] = [];
  /** This tab's pushes that are under way. They outlast an eviction too. */
  readonly pushes = new Set<Promise<unknown>>();
  #connection?: Promise<IDBDatabase>;
  #opened = false;
  #closed = false;

  /** `prefixes` gives those of a new store. `onChange` is called after each write, and when the store is evicted. */
  constructor(
    readonly name: string,
    readonly prefixes: () => string[],
    readonly onChange: () => void,
  ) {
    this.reserve = new Reserve(name);
  }

  /** The body may await only the transaction's own requests. It is run again if the connection is lost, as at an eviction. */
  async read<T>(body: (tx: Transaction) => T | Promise<T>): Promise<T> {
    for (let attempt = 1; ; attempt++) {
      try {
        return await this.#transact("readonly", body);
      } catch (error) {
        if (!isStorageFailure(error) || attempt === readAttempts) throw error;
        await sleep(reconnectMs * attempt);
      }
    }
  }

  /** Resolves once all that the body did is on the disk. If it throws, none of that was done, unless the storage failed. */
  async write<T>(body: (tx: Transaction) => T | Promise<T>): Promise<T> {
    const value = await this.#transact("readwrite", body);
    this.onChange();
    return value;
  }

  /** Keeps a push among {@link pushes} until it ends. */
  pushing<T>(push: Promise<T>): Promise<T> {
    this.pushes.add(push);
    return push.finally(() => this.pushes.delete(push));
  }

  /** Transactions that have begun still end. */
  async close(): Promise<void> {
    this.#closed = true;
    (await this.#connection?.catch(() => undefined))?.close();
  }

  async #transact<T>(mode: IDBTransactionMode, body: (tx: Transaction) => T | Promise<T>): Promise<T> {
    const raw = await this.#begin(mode).catch((error) => Promise.reject(explain(error)));
    const committed = new Promise<boolean>((resolve) => {
      raw.oncomplete = () => resolve(true);
      raw.onabort = () => resolve(false);
    });
    try {
      const tx = new Transaction(raw, await result(raw.objectStore("meta").get("head")));
      if (mode === "readonly") return await body(tx);
      const before = spellHead(tx.head);
      const value = await body(tx);
      if (spellHead(tx.head) !== before) tx.table("meta").put(tx.head, "head"); // full storage refuses any put
      raw.commit();
      if (await committed) return value;
      throw new DOMException("the transaction was aborted", "AbortError");
    } catch (error) {
      const cause = raw.error ?? error;
      try {
        raw.abort();
      } catch {
        // It has ended already.
      }
      throw explain(cause);
    }
  }

  async #begin(mode: IDBTransactionMode): Promise<IDBTransaction> {
    if (this.#closed) throw new DepotError("closed", "the tablet has been closed");
    this.#connection ??= this.#connect().catch(async (error) => {
      if (!isFull(error)) throw error;
      await this.reserve.release().catch(() => undefined); // another tab may have been first
      return this.#connect();
    });
    try {
      return (await this.#connection).transaction([...tables], mode, { durability: "strict" });
    } catch (error) {
      this.#connection = undefined;
      throw error;
    }
  }

  async #connect(): Promise<IDBDatabase> {
    const request = indexedDB.open(this.name, storeVersion);
    request.onupgradeneeded = ({ oldVersion }) => oldVersion === 0 && this.#create(request.result);
    const db = await result<IDBDatabase>(request);
    this.#opened = true;
    // The browser has evicted the store, or a page is deleting it. The next transaction creates another.
    db.onclose = db.onversionchange = () => {
      db.close();
      this.#connection = undefined;
      this.reserve.doubt();
      this.onChange();
    };
    return db;
  }

  #create(db: IDBDatabase): void {
    const head: Head = {
      store: randomHex(8),
      sequence: 0,
      installs: 0,
      wanted: this.prefixes(),
      held: [],
      streams: new Map(),
    };
    if (this.#opened) head.lostAt = Date.now();
    const created = Object.fromEntries(tables.map((name) => [name, db.createObjectStore(name)]));
    created.meta.put(head, "head");
    created.view.createIndex("untidy", "untidy");
    created.outbox.createIndex("label", ["label.origin", "label.counter"]);
    created.outbox.createIndex("keys", "keys", { multiEntry: true });
    created.retries.createIndex("time", "time");
  }
}

function spellHead(head: Head): string {
  return JSON.stringify([head, ...head.streams]);
}

function explain(error: unknown): unknown {
  if (!(error instanceof DOMException)) return error;
  const explained = isFull(error)
    ? refusal("disk_full", "the browser has no more storage for this site")
    : new DepotError("storage_failed", `the browser's storage failed: ${error.message}`);
  return Object.assign(explained, { cause: error });
}
