// The calls about the past, which any member passes on to an archive.
import { AccessCalls } from "./access.js";
import type { ReadOptions } from "./client.js";
import { DepotError } from "./errors.js";
import { understood } from "./options.js";
import type { Change, Document, Item, Json } from "./records.js";
import type { Transport } from "./transport.js";
import { encode, holdsUnsafe, keyPath, parseDocument, parseItem, query } from "./wire.js";

/** Consecutive edits of one member that an archive lacks. They may be of any keys. */
export interface Gap {
  member: string;
  edits: number;
  /** The dot of the first. */
  first: string;
  since?: string;
  until?: string;
}

/** What an answer about the past may lack. */
export interface Coverage {
  /** The member that answered, and how far back it has these keys. */
  archive: string;
  begins: string;
  /** Set if only these parts of the prefix that was asked about are being archived. */
  prefixes?: string[];
  /** Those that may affect the answer. `more_gaps` counts any that are not listed. */
  gaps: Gap[];
  more_gaps?: number;
  /** The members whose edits of that time may have yet to reach it. With `behind`, anyone's may. */
  awaited: string[];
  behind?: boolean;
}

/** One field's values just before an edit, and just after. Several are a conflict. A plain value has the empty path. */
export interface Difference {
  path: string;
  before: Json[];
  after: Json[];
}

/** An edit as an archive has it. Its `time` never puts it before an edit that it replaced. */
export interface PastChange extends Change {
  /** What its member's clock said, if that is not its `time`. */
  stamp?: string;
  /** The dots of the edits that it removed or took fields from. An edge's write is named by its `entered_as`. */
  replaces: string[];
  entered_as?: string;
  /** The cluster no longer has it, as after every member has been restored from a backup. */
  lost?: boolean;
  /** With `diffs`, if it could be worked out. */
  diff?: Difference[];
}

/** Edits by key, documents first, and each key's from the latest back. A page may be short or empty before the last. */
export interface HistoryPage extends Coverage {
  changes: PastChange[];
  next?: string;
}

export interface HistoryOptions extends ReadOptions {
  /** One key, or else a `prefix`. */
  key?: string;
  prefix?: string;
  author?: string;
  /** Both are included. */
  since?: Date | string;
  until?: Date | string;
  /**
   * Gives each edit what it changed. It is off since the archive must then work out the record before each edit. Turn
   * it on to show edits to a person. See journal/archives.md.
   */
  diffs?: boolean;
  pageSize?: number;
  /** The `next` of an earlier page. */
  after?: string;
}

/** The members that keep every edit of some keys. */
export interface ArchiveSpec {
  members: string[];
  /** Every key unless given. */
  prefixes?: string[];
  /** Such as "12h": "90d" unless given. */
  keep?: string;
}

export interface Archives extends ArchiveSpec {
  archives: {
    member: string;
    state: "keeping" | "starting" | "stalled" | "unreachable";
    problem?: string;
    begins?: string;
    bytes: number;
    gap_edits: number;
  }[];
}

/** A record as it was. It has no context or tag, since nothing can be written over it. */
export type Past<T> = Omit<T, "context" | "etag"> & Coverage;

const archivesPath = "/v1/archives";
/** How long a member may wait for the archives' statuses. */
const statusesMs = 10_000;

export const spell = (time?: Date | string) => (time instanceof Date ? time.toISOString() : time);

/** A part of {@link Client}. */
export class HistoryCalls extends AccessCalls {
  readonly #transport: Transport;

  constructor(transport: Transport) {
    super(transport);
    this.#transport = transport;
  }

  /** Yields pages of past edits. Look at each page's `gaps` and `awaited`. */
  async *history(options: HistoryOptions = {}): AsyncGenerator<HistoryPage> {
    const { key, prefix, author, since, until, diffs, pageSize, signal } = understood("history", options);
    if ("key" in options && !key) throw new DepotError("bad_key", "the key is empty"); // which must not list every key
    const times = { since: spell(since), until: spell(until) };
    const chosen = { key, prefix, author, ...times, include: diffs && "diff", limit: pageSize };
    let after = options.after;
    do {
      const path = `/v1/history${query({ ...chosen, after })}`;
      const page: HistoryPage = (await this.#transport.call({ method: "GET", path, signal })).data;
      after = page.next;
      const changes = page.changes.map((change) => ({ ...change, rounded: holdsUnsafe([change.value, change.diff]) }));
      yield { ...page, changes };
    } while (after);
  }

  /** Returns the merge of all the edits of a document that had been made by a time, at any site. */
  getDocAt(key: string, at: Date | string, options?: ReadOptions): Promise<Past<Document>> {
    return this.#readAt("docs", key, at, parseDocument, options);
  }

  /** As {@link getDocAt}, for a key's values. */
  getAt(key: string, at: Date | string, options?: ReadOptions): Promise<Past<Item>> {
    return this.#readAt("kv", key, at, parseItem, options);
  }

  /** Declares the cluster's archives, in place of any others. Like the next two, it needs the admin right. */
  setArchives(spec: ArchiveSpec, options?: ReadOptions): Promise<Archives> {
    return this.#archives("PUT", encode(spec), options);
  }

  /** Returns the declaration, which has no members if there is none, and asks each archive how it stands. */
  archives(options?: ReadOptions): Promise<Archives> {
    return this.#archives("GET", undefined, options);
  }

  /** Ends the archives. Their files stay on their disks. */
  async deleteArchives(options?: ReadOptions): Promise<void> {
    await this.#archives("DELETE", undefined, options);
  }

  async #archives(method: string, body: string | undefined, options?: ReadOptions): Promise<Archives> {
    const signal = understood("read", options)?.signal;
    return (await this.#transport.call({ method, path: archivesPath, body, signal, heldMs: statusesMs })).data;
  }

  async #readAt<T extends Document | Item>(
    space: string, key: string, at: Date | string, parse: (data: unknown) => T, options?: ReadOptions,
  ): Promise<Past<T>> {
    const record = keyPath(space, key);
    const path = `${record}${record.includes("?") ? "&" : "?"}at=${encodeURIComponent(spell(at) ?? "")}`;
    const { data } = await this.#transport.call({ method: "GET", path, signal: understood("read", options)?.signal });
    if (data.key !== String(key)) {
      throw new DepotError("bad_key", `asked for "${key}", and a proxy answered for "${data.key}"`);
    }
    const { context: _context, etag: _etag, ...shown } = parse(data);
    return { ...data, ...shown };
  }
}
