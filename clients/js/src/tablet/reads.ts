// Reads, scans and watches of what the tablet shows.
import type { ScanOptions, WatchOptions } from "../client.js";
import type { Document, Item, WatchEvent } from "../records.js";
import { utf8 } from "./codec.js";
import type { Moment } from "./context.js";
import type { Database, Head, Transaction } from "./database.js";
import type { Hello } from "./frames.js";
import { checkPrefix } from "./intent.js";
import { changesAfter } from "./log.js";
import { hasMarker } from "./markers.js";
import { holds, holdsUnder, includes } from "./prefixes.js";
import { clientKey, docPrefix, isDoc } from "./record.js";
import { refusal } from "./refusal.js";
import { Presenter } from "./show.js";
import type { Tabs } from "./tabs.js";
import { type Entry, readShown, scanShown } from "./view.js";

const pageSizeDefault = 100;
const pageSizeMax = 10_000;

/** Documents or plain values. */
export interface Space<T extends Document | Item> {
  /** What begins the keys of its records. */
  start: string;
  show(presenter: Presenter, entry: Entry): T;
  conflicted(shown: T): boolean;
}

export const documents: Space<Document> = {
  start: docPrefix,
  show: (presenter, { key, record }) => presenter.document(key, record),
  conflicted: ({ conflicts, amended }) => conflicts.length > 0 || amended === true,
};

export const values: Space<Item> = {
  start: "",
  show: (presenter, { key, record }) => presenter.item(key, record),
  conflicted: ({ siblings }) => siblings.length > 1,
};

/** Some records of one moment. They are merged after their transaction has ended, so that it holds up no save. */
export interface Page {
  presenter: Presenter;
  entries: Entry[];
}

async function pageOf(tx: Transaction, reading: Promise<Entry[]>, contexts?: boolean): Promise<Page> {
  const [hello, entries] = await Promise.all([tx.get<Hello>("meta", "hello"), reading]);
  return { presenter: new Presenter(tx.head, hello?.members ?? {}, contexts), entries };
}

function entriesAt(tx: Transaction, keys: string[]): Promise<Entry[]> {
  return Promise.all(keys.map(async (key) => ({ key, record: await readShown(tx, key) })));
}

export class Reads {
  constructor(
    readonly db: Database,
    readonly tabs: Tabs,
    readonly fillWaitMs: number,
  ) {}

  /** Repeats an attempt for as long as it says, with false, that its keys are still being filled. */
  onceFilled<T>(attempt: () => Promise<T | false>, signal?: AbortSignal): Promise<T> {
    const giveUp = performance.now() + this.fillWaitMs;
    return this.tabs.until(async () => {
      const done = await attempt();
      if (done !== false || performance.now() < giveUp) return done;
      const why = this.tabs.state.error?.message ?? "wait for ready()";
      throw refusal("syncing", `the tablet has yet to get those records from a parent: ${why}`);
    }, signal);
  }

  at(keys: string[], signal?: AbortSignal): Promise<Page> {
    const read = (tx: Transaction) => holds(tx.head, keys.map(clientKey)) && pageOf(tx, entriesAt(tx, keys));
    return this.onceFilled(() => this.db.read<Page | false>(read), signal);
  }

  async *scan<T extends Document | Item>(space: Space<T>, options: ScanOptions): AsyncGenerator<T> {
    const { prefix = "", until = "", reverse = false } = options;
    const limit = options.pageSize || pageSizeDefault;
    if (!Number.isInteger(limit) || limit < 1 || limit > pageSizeMax)
      throw refusal("bad_request", `a page has 1 to ${pageSizeMax} items`);
    let after = options.after ?? "";
    [prefix, after, until].forEach(checkPrefix);
    for (;;) {
      const range = rangeOf(space.start, prefix, after, until, reverse);
      const read = async (tx: Transaction) => {
        if (!holdsUnder(tx.head, prefix)) return false;
        const reading = range ? scanShown(tx, range, limit, reverse) : Promise.resolve([]);
        return { wanted: tx.head.wanted, ...(await pageOf(tx, reading, options.contexts)) };
      };
      const { wanted, presenter, entries } = await this.onceFilled(() => this.db.read(read), options.signal);
      for (const entry of entries.filter(({ key }) => includes(wanted, clientKey(key)))) {
        const shown = space.show(presenter, entry);
        if (shown.etag && (!options.conflicts || space.conflicted(shown))) yield shown;
      }
      if (entries.length < limit) return;
      after = clientKey(entries[limit - 1].key);
    }
  }

  async *watch<T extends Document | Item>(
    space: Space<T>,
    { prefix = "", after, contexts, signal }: WatchOptions,
  ): AsyncGenerator<WatchEvent<T>> {
    checkPrefix(prefix);
    signal?.throwIfAborted();
    const now = await this.db.read(({ head }) => head);
    holdsUnder(now, prefix); // a watch may begin before the fill, which then resets it
    let at: Moment = after ? parseEventId(after) : now;
    yield { kind: "ready", id: eventId(at) };
    const chosen = (head: Head, key: string) =>
      isDoc(key) === isDoc(space.start) && clientKey(key).startsWith(prefix) && includes(head.wanted, clientKey(key));
    const look = async (tx: Transaction) => {
      const { head } = tx;
      if (eventId(head) === eventId(at) || !holdsUnder(head, prefix)) return false;
      const next = head.store === at.store ? await changesAfter(tx, at.sequence) : undefined;
      const page =
        next &&
        (await pageOf(
          tx,
          entriesAt(
            tx,
            next.keys.filter((key) => chosen(head, key)),
          ),
          contexts,
        ));
      return { page, through: { store: head.store, sequence: next?.through ?? head.sequence } };
    };
    for (;;) {
      const { page, through } = await this.tabs.until(() => this.db.read(look), signal);
      if (page && !page.entries.some(({ record }) => hasMarker(record))) {
        // Only the last event of a page may be resumed from without missing the others.
        const idOf = (entry: Entry) => eventId(entry === page.entries.at(-1) ? through : at);
        for (const entry of page.entries)
          yield { kind: "change", id: idOf(entry), record: space.show(page.presenter, entry) };
      } else {
        yield { kind: "reset", id: eventId(through) };
      }
      at = through;
    }
  }
}

function eventId({ store, sequence }: Moment): string {
  return `${store}.${sequence}`;
}

/** An ID that no tablet gave names no store, and so leads to a reset. */
function parseEventId(id: string): Moment {
  const [, store = "", sequence = 0] = /^(\w+)\.(\d{1,15})$/.exec(id) ?? [];
  return { store, sequence: Number(sequence) };
}

/** Returns the keys that a scan has yet to pass, or undefined if there are none. No UTF-8 has the byte 0xff. */
function rangeOf(
  start: string,
  prefix: string,
  after: string,
  until: string,
  reverse: boolean,
): IDBKeyRange | undefined {
  const bound = (key: string, ...more: number[]) => Uint8Array.of(...utf8(start + key), ...more);
  // The lower bound is included and the upper is not. The byte 0 makes the least key above another.
  const [from, to] = reverse
    ? [until && bound(until), after && bound(after)]
    : [after && bound(after, 0), until && bound(until, 0)];
  let [lower, upper] = [bound(prefix || " "), bound(prefix, 0xff)];
  if (from && indexedDB.cmp(from, lower) > 0) lower = from;
  if (to && indexedDB.cmp(to, upper) < 0) upper = to;
  return indexedDB.cmp(lower, upper) < 0 ? IDBKeyRange.bound(lower, upper, false, true) : undefined;
}
