import { type Download, download, type FilePart } from "./download.js";
import { DepotError, OutcomeUnknown } from "./errors.js";
import { ExpiryCalls } from "./expiry.js";
import { abandon, type FileItem, filePath, type FileSource, piecesOf, type PutFileOptions, smallFileBytes, type Upload, upload, type UploadOptions } from "./files.js";
import { understood } from "./options.js";
import { addGroups, checkWhere, type CsvOptions, type Group, type Index, type IndexSpec, namedPath, type QueryOptions, type Selection } from "./queries.js";
import type { Changes, Document, Item, JsonObject, Op, Records, WatchEvent, Written } from "./records.js";
import { parseSeals, type Seal, type SealItem } from "./seals.js";
import { mergeSessions } from "./session.js";
import { addTotals, checkedPath, type GroupTotal, type Total } from "./totals.js";
import { backoff, type ClientOptions, queryPath, readPath, sleep, Transport, worthRetrying } from "./transport.js";
import { update } from "./update.js";
import { bytesOf, wellFormed } from "./values.js";
import { checkCondition, encode, encodeOp, keyPath, parseChanges, parseDocument, parseEvents, parseItem, query } from "./wire.js";

export interface ReadOptions {
  signal?: AbortSignal;
}

export interface WriteOptions extends ReadOptions {
  /** Names the write, so that it can be sent again after an {@link OutcomeUnknown}. */
  idempotencyKey?: string;
  /** Waits up to five seconds for that many disks to hold it. The answer's `copies` says how many do. */
  copies?: number;
  /** Writes only if this replica still holds the record with that `etag`. */
  ifMatch?: string;
  /**
   * Writes only if this replica holds nothing for the key, which orders its writers; that gain was not measured. It is off since
   * most writes replace something. Turn it on to claim a key. See journal/conditional-writes-and-copies.md.
   */
  ifAbsent?: boolean;
}

export interface ScanOptions extends ReadOptions {
  prefix?: string;
  after?: string;
  /** The last key that may be yielded. */
  until?: string;
  /** Goes from the greatest key to the least. `after` and `until` follow that order. */
  reverse?: boolean;
  /**
   * Only records that have a conflict, found by an index: reading all took 12 s for 40 million values. It is off so that nothing
   * is left out unasked. Turn it on to list what needs resolving. See journal/conflict-index.md.
   */
  conflicts?: boolean;
  pageSize?: number;
  /**
   * False leaves the contexts empty, which makes a page several times smaller while a member is long away. They come by
   * default since a write needs one: turn them off for a scan that only reads. See journal/long-absence.md.
   */
  contexts?: boolean;
}

export interface ChangesOptions extends ReadOptions {
  prefix?: string;
  /** A page passes this only if it is one batch. */
  limit?: number;
  /** How long to wait for an edit if there is none, up to a minute. */
  waitMs?: number;
  /**
   * Gives each edit of a document that document, as it is now, which saves a read. It is off since a page then took
   * 10 ms, and not 2.3. Turn it on to keep a copy of the documents. See journal/reads-and-the-feed.md.
   */
  includeDocs?: boolean;
}

export interface WatchOptions extends ReadOptions {
  prefix?: string;
  /** An earlier event's ID, to resume from. */
  after?: string;
  /** As in a scan. */
  contexts?: boolean;
}

/**
 * A client that is pinned to one replica. It carries the replica's session from call to call,
 * so it reads its own writes. Failed calls are retried, and a retry never makes a second version.
 */
export class Client extends ExpiryCalls {
  readonly #transport: Transport;

  constructor(url: string, options: ClientOptions) {
    const transport = new Transport(url, understood("client", options));
    super(transport);
    this.#transport = transport;
  }

  /** The latest session that the replica gave. After "session_lost", set it to "" and read again. */
  get session(): string {
    return this.#transport.session;
  }

  set session(session: string) {
    this.#transport.session = session;
  }

  /** The seconds by which the replica last said that it was behind, or undefined if it was current. */
  get behind(): number | undefined {
    return this.#transport.behind;
  }

  /** Reads a document. One that does not exist is not an error: its `doc` is null. */
  async getDoc(key: string, options?: ReadOptions): Promise<Document> {
    return this.#read("docs", key, parseDocument, options);
  }

  /** Applies a JSON merge patch. With no context it may only add fields, or use `inc`, `max` or `min`. */
  async patch(key: string, patch: JsonObject, context?: string, options?: WriteOptions): Promise<Written> {
    return this.#write("PATCH", keyPath("docs", key), encode(patch), context, options);
  }

  /**
   * Reads a document, lets `change` edit it in place, and sends only the fields that changed.
   * It returns undefined if none did, and then awaits no `copies`, but a precondition must still hold.
   * To add to a number, set the field to `inc(n)`.
   *
   * A field in conflict is missing from what `change` sees. Setting it throws "unseen_conflict", since
   * that would discard values that nobody was shown: resolve it with {@link getDoc} and {@link patch}.
   * It throws "partial" for a document that is too large to read whole, and "unseen_field" rather than store a rounded number.
   *
   * Sent again with its `idempotencyKey`, an update that was made is a different patch. It then throws an
   * {@link OutcomeUnknown} whose cause is "idempotency_mismatch", which says that the first write with that key was made.
   */
  async update<T = JsonObject>(key: string, change: (doc: T) => unknown, options?: WriteOptions): Promise<Written | undefined> {
    const { data, text } = await this.#getRecord("docs", key, understood("write", options));
    const read = parseDocument(data);
    return update(read, text, change, options, (body, how) => this.#write("PATCH", keyPath("docs", key), body, read.context, how));
  }

  /** Removes the fields that the context had seen. A concurrent change survives. */
  async deleteDoc(key: string, context: string, options?: WriteOptions): Promise<Written> {
    return this.#write("DELETE", keyPath("docs", key), undefined, context, options);
  }

  /**
   * Signs a document as a patch leaves it. Later patches and deletes throw "sealed". Give `ifMatch` the etag of the read that
   * the signer was shown, or `ifAbsent` to create the document. It needs the seal right, and a patch needs edit too, or create.
   * Signing other content than a seal in force needs amend. Only a member offers this call, and the next three.
   */
  async seal(key: string, patch: JsonObject | undefined, options: WriteOptions): Promise<Written> {
    return this.#write("POST", keyPath("seals", key), encode(patch === undefined ? {} : { patch }), undefined, options);
  }

  /** Returns all that has been signed under a key, even if its document has been deleted. */
  async seals(key: string, options?: ReadOptions): Promise<Seal[]> {
    return (await this.#read("seals", key, parseSeals, options)).seals;
  }

  /** Yields the seals of each key, as {@link scan} does values. */
  scanSeals(options: Omit<ScanOptions, "conflicts" | "contexts"> = {}): AsyncGenerator<SealItem> {
    return this.#scan("seals", parseSeals, understood("scan", options));
  }

  /** Deletes a document that may be sealed. It needs the amend right too. The seals stay. */
  async deleteSealed(key: string, context: string, options?: WriteOptions): Promise<Written> {
    const path = keyPath("docs", key);
    return this.#write("DELETE", `${path}${path.includes("?") ? "&" : "?"}amend=true`, undefined, context, options);
  }

  /** Yields documents as {@link scan} does values. */
  scanDocs(options: ScanOptions = {}): AsyncGenerator<Document> {
    return this.#scan("docs", parseDocument, understood("scan", options));
  }

  /** Yields changes to documents as {@link watch} does for values. */
  watchDocs(options: WatchOptions = {}): AsyncGenerator<WatchEvent<Document>> {
    return this.#watch(true, parseDocument, understood("watch", options));
  }

  /**
   * Yields each document that matches once, in its index's order, fetching pages as they are needed.
   * If the caller spends over two minutes on one page, it may throw "position_gone", and must begin again.
   */
  async *query({ pageSize: limit, ...options }: QueryOptions = {}): AsyncGenerator<Document> {
    for await (const { data } of this.#parts(options, { limit })) yield* data.items.map(parseDocument);
  }

  /** Returns how many documents match. */
  async count(selection: Selection = {}): Promise<number> {
    let total = 0;
    for await (const { data } of this.#parts(selection, { count: true })) total += data.count;
    return total;
  }

  /** Counts the documents that match by their booleans, numbers and strings at a path. A conflict counts under each value. */
  async groups(path: string, selection: Selection = {}): Promise<Group[]> {
    return addGroups(this.#parts(selection, { group: checkedPath("a group", path) }));
  }

  /** Adds up the numbers at a path of the documents that match. It is quick if one index has that field and those of `where`. */
  async sum(path: string, selection: Selection = {}): Promise<Total> {
    return (await addTotals(this.#parts(selection, { sum: checkedPath("a sum", path) })))[0];
  }

  /** Does as {@link sum} for each of the {@link groups} of the path `by`. */
  async sums(path: string, by: string, selection: Selection = {}): Promise<GroupTotal[]> {
    return addTotals(this.#parts(selection, { sum: checkedPath("a sum", path), group: checkedPath("a group", by) }));
  }

  /**
   * Returns a whole answer as a file for a spreadsheet, in which no text is taken for a formula, a number or a date.
   * Totals come only once the replica has them all, so those of a long scan may need a longer `timeoutMs`.
   */
  async csv({ signal, ...options }: CsvOptions): Promise<string> {
    checkWhere(options.where);
    const body = encode({ ...options, format: "csv" });
    const { text } = await this.#transport.call({ method: "POST", path: queryPath, body, signal, textual: true });
    return `\ufeff${text}`; // decoding has dropped the byte-order mark
  }

  /** Declares an index, which every replica then builds. It needs admin rights, and may be repeated. */
  async createIndex({ name, prefix, fields }: IndexSpec, options?: ReadOptions): Promise<Index> {
    return (await this.#transport.call({ method: "PUT", path: namedPath("indexes", name), body: encode({ prefix, fields }), signal: options?.signal })).data;
  }

  /** Lists the declared indexes, and how far this replica has built each. */
  async indexes(options?: ReadOptions): Promise<Index[]> {
    return (await this.#get("/v1/indexes", options)).indexes;
  }

  /** Removes an index from every replica. It needs admin rights. */
  async deleteIndex(name: string, options?: ReadOptions): Promise<void> {
    await this.#transport.call({ method: "DELETE", path: namedPath("indexes", name), signal: options?.signal, noContent: true });
    // That answer is a bare 204, which a proxy could have sent.
    try {
      if ((await this.indexes(options)).some((index) => index.name === name)) {
        throw new DepotError("unreachable", `the delete was answered, but the index ${name} is still listed`);
      }
    } catch (error) {
      throw new OutcomeUnknown(error, "");
    }
  }

  /** Reads a key. One with no value is not an error: it has no siblings. */
  async get(key: string, options?: ReadOptions): Promise<Item> {
    return this.#read("kv", key, parseItem, options);
  }

  /** Stores a value in place of exactly those that the context had seen. */
  async put(key: string, value: string | Uint8Array, context?: string, options?: WriteOptions): Promise<Written> {
    const body = typeof value === "string" ? wellFormed(value, "the value") : bytesOf(value);
    return this.#write("PUT", keyPath("kv", key), body, context, options);
  }

  /** Removes exactly the values that the context had seen. */
  async delete(key: string, context: string, options?: WriteOptions): Promise<Written> {
    return this.#write("DELETE", keyPath("kv", key), undefined, context, options);
  }

  /** Yields keys in byte order, fetching pages as they are needed. It is not a snapshot. */
  scan(options: ScanOptions = {}): AsyncGenerator<Item> {
    return this.#scan("kv", parseItem, understood("scan", options));
  }

  /** Yields changes until the signal aborts or the loop is left. It reconnects and resumes by itself. */
  watch(options: WatchOptions = {}): AsyncGenerator<WatchEvent<Item>> {
    return this.#watch(false, parseItem, understood("watch", options));
  }

  /**
   * Saves a file in place of exactly those that the context had seen. It returns once the bytes and the record are on the
   * member's disk, link or no link. It sends a large file in pieces, and goes on from where a connection broke.
   */
  async putFile(key: string, source: FileSource, context?: string, options: PutFileOptions = {}): Promise<Written> {
    const { type = source instanceof Blob ? source.type : "", progress, ...write } = understood("putFile", options);
    checkCondition(write);
    const [path, pieces] = [filePath(key), piecesOf(source)];
    const first: Uint8Array = (await pieces.next()).value;
    if (first.length <= smallFileBytes) {
      const written = await this.#write("PUT", path, first, context, write, type);
      progress?.(first.length);
      return written;
    }
    const sent = await upload(this.#transport, first, pieces, { key, progress, signal: write.signal });
    const { ifMatch, ifAbsent, ...rest } = write;
    try {
      return (await this.batch([{ op: "put_file", key, ...sent, type, context, ifAbsent, ...(ifMatch && { ifMatch }) }], rest))[0];
    } catch (error) {
      if (!(error instanceof OutcomeUnknown)) await abandon(this.#transport, sent.upload);
      throw error;
    }
  }

  /** Sends a file's bytes, for a "put_file" op to save in one batch with other writes. */
  async upload(source: FileSource, options: UploadOptions = {}): Promise<Upload> {
    const [given, pieces] = [understood("upload", options), piecesOf(source)];
    return upload(this.#transport, (await pieces.next()).value, pieces, given);
  }

  /** Begins to read a file. A member that lacks the bytes fetches them as they are read, or throws "file_unavailable". */
  async getFile(key: string, part: FilePart = {}): Promise<Download> {
    return download(this.#transport, filePath(key), understood("getFile", part));
  }

  /** Reads a file's record, and none of its bytes. Files have keys of their own, as documents do. */
  async statFile(key: string, options?: ReadOptions): Promise<FileItem> {
    return this.#get(`${filePath(key)}&meta=true`, understood("read", options));
  }

  /** Yields the records of files as {@link scan} does values. */
  scanFiles(options: ScanOptions = {}): AsyncGenerator<FileItem> {
    return this.#scan("files", (item) => ({ context: "", ...(item as object) }) as FileItem, understood("scan", options));
  }

  /** Removes exactly the files that the context had seen. */
  async deleteFile(key: string, context: string, options?: WriteOptions): Promise<Written> {
    return this.#write("DELETE", filePath(key), undefined, context, options);
  }

  /** Reads up to 1,000 keys at one moment, so it shows all of a batch or none. */
  async read(keys: { docs?: string[]; values?: string[] }, options?: ReadOptions): Promise<Records> {
    const { data } = await this.#transport.call({ method: "POST", path: readPath, body: encode(keys), signal: options?.signal });
    return { docs: data.docs.map(parseDocument), values: data.values.map(parseItem) };
  }

  /** Yields only the keys of what {@link scan} would, or with `docs` {@link scanDocs}. */
  scanKeys(options: ScanOptions & { docs?: boolean } = {}): AsyncGenerator<string> {
    return this.#scan(options.docs ? "docs" : "kv", (item) => (item as { key: string }).key, understood("scanKeys", options), true);
  }

  /** Makes writes to distinct keys, all or none. Every replica shows them all at once. */
  async batch(ops: Op[], options?: WriteOptions): Promise<Written[]> {
    const { results, copies } = await this.#write("POST", "/v1/batch", encode({ ops: ops.map(encodeOp) }), undefined, options);
    return results.map((result: Written) => ({ ...result, copies }));
  }

  /** Returns a page of every edit after a position. An empty position is the oldest edit still kept. */
  async changes(after = "now", options: ChangesOptions = {}): Promise<Changes> {
    const { prefix, limit, waitMs, includeDocs, signal } = understood("changes", options);
    const path = `/v1/changes${query({ after, prefix, limit, wait: waitMs && `${waitMs}ms`, include: includeDocs && "doc" })}`;
    return parseChanges((await this.#transport.call({ method: "GET", path, signal, heldMs: waitMs })).data);
  }

  /** Returns the replica's account of itself. It answers while syncing too. */
  async status(options?: ReadOptions): Promise<JsonObject> {
    return this.#get("/v1/status", options);
  }

  async #get(path: string, options?: ReadOptions) {
    return (await this.#transport.call({ method: "GET", path, signal: options?.signal })).data;
  }

  async #getRecord(space: string, key: string, options?: ReadOptions) {
    const answer = await this.#transport.call({ method: "GET", path: keyPath(space, key), signal: options?.signal });
    const answered = answer.data.key;
    if (answered !== undefined && answered !== String(key)) {
      throw new DepotError("bad_key", `asked for "${key}", and a proxy answered for "${answered}"`);
    }
    return answer;
  }

  async #read<T>(space: string, key: string, parse: (data: unknown) => T, options?: ReadOptions): Promise<T> {
    return parse((await this.#getRecord(space, key, understood("read", options))).data);
  }

  async #write(method: string, path: string, body: string | Uint8Array | undefined, context?: string, options: WriteOptions = {}, type?: string) {
    checkCondition(understood("write", options));
    const { data, headers } = await this.#transport.call({
      method,
      path,
      body,
      signal: options.signal,
      headers: {
        "Content-Type": type,
        "Depot-Context": context,
        "Idempotency-Key": options.idempotencyKey,
        "Depot-Copies": options.copies?.toString(),
        "If-Match": options.ifMatch,
        "If-None-Match": options.ifAbsent ? "*" : undefined,
      },
    });
    return { ...data, copies: Number(headers.get("Depot-Copies") ?? 1) };
  }

  /** Passes on every option, so that the replica refuses one that is misspelt. */
  async *#parts({ signal, ...selection }: Selection, shape: object) {
    checkWhere(selection.where);
    const request = JSON.parse(encode({ ...shape, ...selection })); // a copy, since every page must ask the same
    do {
      const part = await this.#transport.call({ method: "POST", path: queryPath, body: JSON.stringify(request), signal });
      yield part;
      request.after = part.data.next;
    } while (request.after);
  }

  async *#scan<T>(space: string, parse: (data: unknown) => T, options: ScanOptions, keysOnly = false): AsyncGenerator<T> {
    let { after, pageSize: limit = keysOnly ? 1000 : undefined } = options;
    do {
      const { prefix, until, reverse, conflicts, contexts } = options;
      const chosen = { prefix, after, until, reverse, conflicts, limit, contexts: contexts === false && "false", keys_only: keysOnly };
      const page = await this.#get(`/v1/${space}${query(chosen)}`, options);
      yield* page.items.map(parse);
      after = page.next;
      limit ??= 1000; // saves round trips once a scan has proved long
    } while (after);
  }

  async *#watch<T>(docs: boolean, parse: (data: unknown) => T, { prefix, after = "", signal, contexts }: WatchOptions): AsyncGenerator<WatchEvent<T>> {
    const path = "/v1/watch" + query({ prefix, docs, contexts: contexts === false && "false" });
    let refusedAt: number | undefined; // when its token was first refused, since the last event
    for (let failures = 0, announced = false; ; failures++) {
      try {
        for await (const { event, id, data } of parseEvents(this.#transport.lines({ method: "GET", path, signal, headers: { "Last-Event-ID": after } }))) {
          [after, failures, refusedAt] = [id ?? after, 0, undefined];
          // A change's ID begins with a session that covers it. Another event's may only echo `after`, which may be of a lost disk.
          if (event === "change" && id) this.session = mergeSessions(this.session, "", id.split(/[.~]/)[0]);
          if (event === "change") yield { kind: event, id: after, record: parse(JSON.parse(data)) };
          else if (event === "reset" || (event === "ready" && !announced)) yield { kind: event, id: after };
          announced = true;
        }
      } catch (error) {
        if (error instanceof DepotError && this.#transport.mayRenew(error)) {
          if (refusedAt !== undefined && (!announced || performance.now() - refusedAt >= this.#transport.retryForMs)) throw error;
          refusedAt ??= performance.now();
        } else if (!worthRetrying(error)) throw error;
        await sleep(backoff(failures, error), signal);
      }
    }
  }
}
