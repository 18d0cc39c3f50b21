import type { ReadOptions, ScanOptions, WatchOptions, WriteOptions } from "../client.js";
import { DepotError, OutcomeUnknown } from "../errors.js";
import { understood } from "../options.js";
import type { Document, Item, JsonObject, Op, Records, WatchEvent, Written } from "../records.js";
import type { Token } from "../token.js";
import { baseUrl } from "../transport.js";
import { update } from "../update.js";
import { checkCondition } from "../wire.js";
import { countAside, readAside } from "./aside.js";
import { Database, isStorageFailure, result, storeVersion, type Transaction } from "./database.js";
import type { Hello } from "./frames.js";
import { type Call, checkAuthor, intentsOf, keysMax, recordKey } from "./intent.js";
import { answerMs, Link } from "./link.js";
import { noteChange } from "./log.js";
import { Merged } from "./merge.js";
import { enqueue, firstPending, oldestPendingMs, type Queued } from "./outbox.js";
import { holds, includes, minimal, samePrefixes } from "./prefixes.js";
import { prepare, pushUnblocked } from "./push.js";
import { documents, Reads, values } from "./reads.js";
import { clientKey, isDoc, spell } from "./record.js";
import { refusal } from "./refusal.js";
import { digestOf, firstAnswer, keyed, mayBeUsed, rememberAnswer } from "./retries.js";
import { passOverShed } from "./shed.js";
import { dropSpares, narrowSpares } from "./spares.js";
import { closeStreams, countPending, isPending } from "./streams.js";
import { Sync } from "./sync.js";
import { type LinkState, Tabs } from "./tabs.js";

/** What {@link Tablet.configure} can change. */
export interface TabletSettings {
  /** The addresses of members, in order of preference. The tablet stays with one for as long as it answers. */
  parents: string[];
  /** The token from `depot edge add`, or a function that is asked for it before each request. */
  token: Token;
  /** The tablet holds the documents and values whose keys begin with any of these. */
  prefixes: string[];
  /** Who is writing, for people to read. The tablet's own name is shown as the `member`. */
  author?: string;
}

export interface TabletOptions extends TabletSettings {
  /** Names the store: "default" unless given. Tabs that give one name share records, outbox and prefixes. */
  name?: string;
  /** How long a call waits for the first copy of its keys, before it throws "syncing": 30 seconds unless given. */
  retryForMs?: number;
}

export interface TabletStatus extends LinkState {
  /** It has a copy of all its prefixes, and so works offline. */
  ready: boolean;
  /** The name of the member that it last pulled from. */
  parent?: string;
  /** How long ago its copy was current. */
  lagMs?: number;
  /** How many saves it has yet to see at a member, and the age of the oldest. */
  pending: number;
  oldestPendingMs: number;
  /** How many saves it still keeps, which it does until every member has them. */
  kept: number;
  /** The browser has promised not to evict the store. */
  persisted: boolean;
  /** When it last found that something it had shown was gone: evicted here, or lost by the cluster. */
  lostAt?: Date;
}

/** A save that is pending. */
export interface PendingSave {
  dot: string;
  author: string;
  time: string;
  /** As {@link Tablet.batch} takes them, without their contexts. */
  ops: Op[];
}

/**
 * A copy of some prefixes in the browser's IndexedDB, with the calls of a `Client`. No call needs the network.
 * A write is acknowledged once it is on this device's disk, and is made exactly once at a member when one can be reached.
 */
export class Tablet {
  #settings: Required<TabletSettings>;
  readonly #db: Database;
  readonly #tabs: Tabs;
  readonly #reads: Reads;
  /** The store may be a restored or cloned one, so this start's first save must not go on with any stream in it. */
  #hasOwnStreams = false;
  /** The store, and how many saves it had set aside, when it was opened or flush() last told of a loss. */
  #told = { store: "", aside: 0 };

  private constructor(options: TabletOptions) {
    const name = `depot-ledger/${options.name ?? "default"}`;
    this.#settings = checked(options);
    this.#tabs = new Tabs(`${name} ${storeVersion}`); // a tab that is shut out of the store must not lead
    this.#db = new Database(
      name,
      () => this.#settings.prefixes,
      () => this.#tabs.announce(),
    );
    this.#reads = new Reads(this.#db, this.#tabs, options.retryForMs ?? 30_000);
  }

  /** Opens the store, or creates it, and syncs in the background until {@link close}. It does not wait for a parent. */
  static async open(options: TabletOptions): Promise<Tablet> {
    if (!globalThis.indexedDB || !globalThis.navigator?.locks) {
      throw new TypeError("a tablet needs a browser, and a page that is served over HTTPS or from localhost");
    }
    const tablet = new Tablet(understood("tablet", options));
    try {
      tablet.#told = await tablet.#db.read(async (tx) => ({ store: tx.head.store, aside: await countAside(tx) }));
      await tablet.#db.reserve.keep(); // so that a save begins its transaction before any later call does
      await tablet.configure(options);
    } catch (error) {
      await tablet.close();
      throw error;
    }
    globalThis.document?.addEventListener("visibilitychange", tablet.#leadIfShown);
    void navigator.storage.persist?.(); // a worker cannot ask, and a browser may ask its user, so status() gives the answer
    return tablet;
  }

  /** Changes some settings. No pending write is lost, even if its key is no longer among the prefixes. */
  async configure(change: Partial<TabletSettings>): Promise<void> {
    const { prefixes } = checked({ ...this.#settings, ...understood("tablet", change) });
    const { wanted, tokens } = await this.#db.read(({ head }) => head);
    if (tokens) this.#db.formerTokens = Object.values(tokens);
    if (change.prefixes && !samePrefixes(wanted, prefixes)) {
      await this.#db.write(async (tx) => {
        tx.head.wanted = prefixes;
        if (!wanted.every((prefix) => includes(prefixes, prefix))) {
          tx.head.narrowedAt = tx.head.sequence;
          await narrowSpares(tx);
        }
        noteChange(tx, "all"); // a watch skips the changes of keys that are not wanted when it reads them
        closeStreams(tx.head); // a new token may be refused for the earlier writes, and later ones must not wait behind those
      });
    }
    this.#settings = checked({ ...this.#settings, ...change });
    this.#lead();
  }

  /** Stops syncing, and ends this tab's watches with "closed". Pending writes stay in the store. */
  async close(): Promise<void> {
    globalThis.document?.removeEventListener("visibilitychange", this.#leadIfShown);
    const closing = this.#db.close();
    this.#tabs.close();
    await closing;
  }

  /** Waits until the tablet has a copy of all its prefixes, however old. */
  async ready(options?: ReadOptions): Promise<void> {
    await this.#tabs.until(() => this.#db.read(({ head }) => holds(head, head.wanted)), options?.signal);
  }

  /**
   * Waits until a member has made every write that has been saved so far. It throws "evicted" if the store has gone, or
   * "set_aside" if saves have been, since the tablet was opened or this call last said so.
   */
  async flush(options?: ReadOptions): Promise<void> {
    const told = this.#told;
    const began = await this.#db.read(({ head }) => head);
    const made = async (tx: Transaction) => {
      const { store } = tx.head;
      if (store !== told.store) {
        this.#told = { store, aside: 0 };
        throw new DepotError("evicted", "the browser has deleted the tablet's store, with any saves that were unsent");
      }
      await passOverShed(tx);
      if ([...began.streams].some(([id, { last }]) => isPending(tx.head, id, last))) return false;
      const aside = await countAside(tx);
      if (aside === told.aside) return true;
      this.#told = { store, aside };
      throw new DepotError("set_aside", "every save has been made, except those that savesSetAside() lists");
    };
    await this.#tabs.until(() => this.#db.read(made), options?.signal);
  }

  async status(): Promise<TabletStatus> {
    const persisted = await navigator.storage.persisted();
    return this.#db.read(async (tx) => {
      const { head } = tx;
      const hello = await tx.get<Hello>("meta", "hello");
      await passOverShed(tx);
      return {
        ...this.#tabs.state,
        ready: holds(head, head.wanted),
        parent: hello?.members[hello.parent],
        lagMs: head.currentAt && Math.max(0, Date.now() - head.currentAt),
        pending: countPending(head),
        oldestPendingMs: await oldestPendingMs(tx),
        kept: [...head.streams.values()].reduce((sum, { last, dropped }) => sum + last - dropped, 0),
        persisted,
        lostAt: head.lostAt === undefined ? undefined : new Date(head.lostAt),
      };
    });
  }

  /** Returns the pending saves, the oldest first. */
  outbox(): Promise<PendingSave[]> {
    return this.#db.read(async (tx) => {
      const kept = await result<Queued[]>(tx.table("outbox").getAll());
      return kept.filter(({ label }) => isPending(tx.head, label.origin, label.counter)).map(describe);
    });
  }

  /**
   * Has the oldest pending save made, though it replaces the write of another edge that has died.
   * One that is in doubt needs `remake`, and is then written again even if it has since been replaced or deleted.
   */
  async unblock(options: ReadOptions & { remake?: boolean } = {}): Promise<void> {
    const { signal = new AbortController().signal, remake = false } = options;
    const request = await this.#db.read(async (tx) => {
      const first = await firstPending(tx);
      return first && prepare(tx, { ...first, count: 1, unblock: true, remake });
    });
    if (!request || !(await this.#db.pushing(pushUnblocked(this.#db, this.#link(), request, signal)))) return;
    // Until the view has its receipt, the next call would take this save for the oldest again, and do nothing.
    const { origin, counter } = request.operations[0].label;
    const shown = () => this.#db.read(({ head }) => !isPending(head, origin, counter));
    await this.#tabs.until(shown, AbortSignal.any([signal, AbortSignal.timeout(answerMs)])).catch(() => undefined);
  }

  /** Has each save that is pending now kept here and not made, if its home finds it in doubt. Later ones can then go. */
  setAside(): Promise<void> {
    return this.#db.write(({ head }) => {
      for (const stream of head.streams.values()) stream.asideThrough = stream.last;
    });
  }

  /** Returns the saves that have been set aside, for someone to check. */
  async savesSetAside(): Promise<PendingSave[]> {
    return (await this.#db.read(readAside)).map(describe);
  }

  /** Reads a document. One that does not exist is not an error: its `doc` is null. */
  async getDoc(key: string, options?: ReadOptions): Promise<Document> {
    return (await this.read({ docs: [key] }, options)).docs[0];
  }

  /** Applies a JSON merge patch. With no context it may only add fields, or use `inc`, `max` or `min`. */
  patch(key: string, patch: JsonObject, context?: string, options?: WriteOptions): Promise<Written> {
    return this.#saveOne({ op: "patch", key, patch, context }, options);
  }

  /** Reads a document, lets `change` edit it in place, and saves only the fields that changed, as a `Client` does. */
  async update<T = JsonObject>(
    key: string,
    change: (doc: T) => unknown,
    options?: WriteOptions,
  ): Promise<Written | undefined> {
    const { presenter, entries } = await this.#reads.at([recordKey(key, true)], options?.signal).catch(async (error) => {
      const retried = ["not_held", "syncing", "undecodable"].includes(error?.code) && options?.idempotencyKey;
      throw retried && (await this.#db.read((tx) => mayBeUsed(tx, retried))) ? new OutcomeUnknown(error, retried) : error;
    });
    const merged = new Merged(entries[0].record);
    const read = presenter.document(entries[0].key, entries[0].record, merged);
    return update(read, `{"doc":${merged.root.json()}}`, change, options, (json, how) =>
      this.#saveOne({ op: "patch", key, json, context: read.context }, how),
    );
  }

  /** Removes the fields that the context had seen. A concurrent change survives. */
  deleteDoc(key: string, context: string, options?: WriteOptions): Promise<Written> {
    return this.#saveOne({ op: "delete_doc", key, context }, options);
  }

  /** Yields documents as {@link scan} does values. */
  scanDocs(options: ScanOptions = {}): AsyncGenerator<Document> {
    return this.#reads.scan(documents, understood("scan", options));
  }

  /** Yields changes to documents as {@link watch} does for values. */
  watchDocs(options: WatchOptions = {}): AsyncGenerator<WatchEvent<Document>> {
    return this.#reads.watch(documents, understood("watch", options));
  }

  /** Reads a key. One with no value is not an error: it has no siblings. */
  async get(key: string, options?: ReadOptions): Promise<Item> {
    return (await this.read({ values: [key] }, options)).values[0];
  }

  /** Stores a value in place of exactly those that the context had seen. */
  put(key: string, value: string | Uint8Array, context?: string, options?: WriteOptions): Promise<Written> {
    return this.#saveOne({ op: "put", key, value, context }, options);
  }

  /** Removes exactly the values that the context had seen. */
  delete(key: string, context: string, options?: WriteOptions): Promise<Written> {
    return this.#saveOne({ op: "delete", key, context }, options);
  }

  /** Yields the keys that the tablet holds, in byte order. It is not a snapshot. */
  scan(options: ScanOptions = {}): AsyncGenerator<Item> {
    return this.#reads.scan(values, understood("scan", options));
  }

  /** Yields changes, whether saved in any tab or pulled from a parent, until the signal aborts or the loop is left. */
  watch(options: WatchOptions = {}): AsyncGenerator<WatchEvent<Item>> {
    return this.#reads.watch(values, understood("watch", options));
  }

  /** Reads up to 1,000 keys at one moment, so it shows all of a batch or none. */
  async read(keys: { docs?: string[]; values?: string[] }, options?: ReadOptions): Promise<Records> {
    understood("keys", keys);
    understood("read", options);
    const docs = (keys.docs ?? []).map((key) => recordKey(key, true));
    const all = [...docs, ...(keys.values ?? []).map((key) => recordKey(key, false))];
    if (all.length > keysMax) throw refusal("too_large", `a read may have at most ${keysMax} keys`);
    const { presenter, entries } = await this.#reads.at(all, options?.signal);
    return {
      docs: entries.slice(0, docs.length).map((entry) => documents.show(presenter, entry)),
      values: entries.slice(docs.length).map((entry) => values.show(presenter, entry)),
    };
  }

  /** Yields only the keys of what {@link scan} would, or with `docs` {@link scanDocs}. */
  async *scanKeys(options: ScanOptions & { docs?: boolean } = {}): AsyncGenerator<string> {
    const { docs, ...bare } = { ...understood("scanKeys", options), contexts: false };
    for await (const { key } of docs ? this.scanDocs(bare) : this.scan(bare)) yield key;
  }

  /** Makes writes to distinct keys, all or none. Every replica shows them all at once. */
  async batch(ops: Op[], options: WriteOptions = {}): Promise<Written[]> {
    if ("ifMatch" in options || options.ifAbsent)
      throw refusal("bad_request", "a batch takes its conditions on its ops");
    for (const op of ops) understood("op", op);
    return this.#save(ops, understood("write", options));
  }

  async #saveOne(call: Call, options: WriteOptions = {}): Promise<Written> {
    checkCondition(understood("write", options));
    const { ifMatch, ifAbsent } = options;
    return (await this.#save([{ ...call, ifAbsent, ...(ifMatch && { ifMatch }) }], options))[0];
  }

  async #save(calls: Call[], { copies = 1, idempotencyKey, signal }: WriteOptions): Promise<Written[]> {
    if (copies !== 1) throw refusal("bad_request", "a tablet cannot wait for copies: call flush() after the write");
    const [intents, { author }] = [intentsOf(calls), this.#settings];
    const keys = intents.map(({ key }) => clientKey(key));
    const retry = idempotencyKey ? keyed(idempotencyKey, intents, author) : undefined;
    // Until the store has shown that there was no earlier attempt, no failure may say that the write was not made.
    let isNew = !retry;
    const hasRoom = this.#db.reserve.settled || (await this.#db.reserve.keep());
    const save = async (tx: Transaction) => {
      const first = retry && (await firstAnswer(tx, retry));
      isNew = !first && !(retry && tx.head.installs === 0);
      if (first) return first;
      // Throwing aborts the transaction. A commit would count as a change, and end the wait for one at once.
      if (!holds(tx.head, keys)) throw refusal("syncing", "the keys have yet to be filled");
      if (!hasRoom) throw refusal("disk_full", "the device has no more room");
      if (!this.#hasOwnStreams) closeStreams(tx.head);
      const answers = await enqueue(tx, intents, author, retry && digestOf(retry));
      if (retry) await rememberAnswer(tx, retry, answers);
      return answers;
    };
    const attempt = (): Promise<Written[] | false> =>
      this.#db.write(save).catch(async (error) => {
        if (error.code === "disk_full" && (await this.#db.write(dropSpares).catch(() => false))) return attempt();
        return error.code === "syncing" ? false : Promise.reject(error);
      });
    try {
      const answers = await this.#reads.onceFilled(attempt, signal);
      this.#hasOwnStreams ||= isNew;
      return answers;
    } catch (error) {
      const unsure = !isNew && ["disk_full", "syncing"].includes((error as DepotError)?.code);
      throw unsure || isStorageFailure(error) ? new OutcomeUnknown(error, idempotencyKey ?? "") : error;
    }
  }

  #link(): Link {
    return new Link(this.#settings.parents, this.#settings.token);
  }

  #lead(): void {
    void this.#tabs.lead((signal) => new Sync(this.#db, this.#link(), this.#tabs, signal).run());
  }

  readonly #leadIfShown = (): void => {
    if (document.visibilityState === "visible") this.#lead();
  };
}

function checked({ parents, token, prefixes, author = "" }: TabletSettings): Required<TabletSettings> {
  if (!Array.isArray(parents) || parents.length === 0)
    throw new TypeError("a tablet needs an array of its parents' URLs");
  if (typeof token !== "string" && typeof token !== "function") throw new TypeError("a tablet needs a token");
  checkAuthor(author);
  return { parents: parents.map(baseUrl), token, prefixes: minimal(prefixes), author };
}

function describe({ label, author, time, writes }: Queued): PendingSave {
  const ops = writes.map(({ key, value }): Op => {
    if (value === undefined) return { op: isDoc(key) ? "delete_doc" : "delete", key: clientKey(key) };
    return typeof value === "string"
      ? { op: "patch", key: clientKey(key), patch: JSON.parse(value) }
      : { op: "put", key, value };
  });
  return { dot: spell(label), author, time: new Date(time).toISOString(), ops };
}
