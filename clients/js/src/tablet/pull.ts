// One pull: a comparison if need be, and then the parent's changes for as long as the connection lasts.
import { currentToken } from "../token.js";
import { randomHex, Writer } from "./codec.js";
import { advance, forgetPosition, install, type Run, readProgress } from "./commit.js";
import type { Database, Transaction } from "./database.js";
import { type Commit, type Frame, FrameDecoder, type Hello } from "./frames.js";
import { answerMs, type Link } from "./link.js";
import { keepValues, takesMarkers } from "./markers.js";
import { samePrefixes } from "./prefixes.js";
import { type Change, isEmpty, nothing } from "./record.js";
import { encodePull, hashRecord } from "./requests.js";
import { nextToHandOver, rememberRecalled } from "./retries.js";
import { noteShed } from "./shed.js";
import { Sketch } from "./sketch.js";
import { expireSpares, spareStreams } from "./spares.js";
import { formerTokens, greetStreams, heardTags } from "./streams.js";
import { changeView, scanStaged, takeOverShed } from "./view.js";

/** How many records background work takes in one transaction. A save may have to wait for one of those. */
export const recordsAtOnce = 250;

/** A pull that lists this a second time is told when edges saved their writes. */
const takesSavedAt = takesMarkers;

export class WrongGuess extends Error {}

function deletion(key: string): Change {
  return { ...nothing, key, whole: true, cuts: [] };
}

export class Pull {
  /** Whether the parent has begun to answer. */
  answered = false;
  /** Since when its hellos have said that it takes no edits. */
  stalledAt?: number;
  /** Whether the request had hashes. */
  hashed = false;
  readonly #id = randomHex(8);
  #prefixes: string[] = [];
  #token = "";
  /** While a comparison lasts: the hashes, the key of each, and which of those the parent has not sent. */
  #comparison?: { hashes: Uint8Array; keys: string[]; unsent: Set<string> };
  /** How many of those hashes were sent. */
  #listed = 0;
  /** Changes whose commit has yet to come. */
  #uncommitted: Change[][] = [];

  constructor(
    readonly db: Database,
    readonly link: Link,
    readonly url: string,
    /** The store for which this parent was chosen. One that replaces it must choose again. */
    readonly store: string,
    readonly signal: AbortSignal,
    readonly onAnswer: () => void,
  ) {}

  /**
   * Resumes if it can, unless told to compare. It ends only by throwing.
   * A comparison sends a share of its hashes, and fetches the other records again.
   */
  async run(compare: boolean, share: number): Promise<void> {
    const { clock, position, level } = await this.db.write(async (tx) => {
      this.signal.throwIfAborted();
      if (tx.head.store !== this.store) throw new Error("the store has been evicted");
      [tx.head.pull, this.#prefixes] = [this.#id, tx.head.wanted];
      await noteShed(tx);
      const progress = await readProgress(tx);
      return { ...progress, level: progress.position.length > 0 && samePrefixes(tx.head.held, tx.head.wanted) };
    });
    const resumes = level && !compare;
    const none = new Uint8Array();
    const hashes = resumes ? none : await this.#beginComparison();
    this.#token = await currentToken(this.link.token, AbortSignal.any([this.signal, AbortSignal.timeout(answerMs)]));
    await this.#recallRetries();
    const head = await this.db.read((tx) => tx.head);
    const guess = level && compare; // its answer forgets the position, so a guess that fails is followed by hashes
    this.#listed = Math.ceil((hashes.length / 8) * (guess ? 1 : share));
    this.hashed = !guess && this.#listed > 0;
    const request = encodePull({
      prefixes: this.#prefixes,
      clock,
      streams: [...head.streams.keys(), takesMarkers, takesSavedAt],
      formerTokens: formerTokens(head, this.#token),
      position: resumes ? position : none,
      hashes: hashes.subarray(0, 8 * this.#listed),
      guess,
    });
    const decoder = new FrameDecoder();
    const canResume = () => this.answered && !this.#comparison && this.#uncommitted.length === 0 && decoder.betweenFrames;
    for await (const chunk of this.link.as(this.#token).pull(this.url, request, this.signal, canResume)) {
      // The commits that have come together share a transaction, so a slow disk does not fall behind.
      const run: Run = { changes: [], commits: [], stable: [] };
      for (const frame of decoder.take(chunk)) await this.#take(frame, run);
      if (run.commits.length + run.stable.length > 0) await this.#write((tx) => advance(tx, run, this.url));
    }
  }

  /** Learns the idempotency keys of any store that this one replaces, before its first install lets it take saves. */
  async #recallRetries(): Promise<void> {
    const { installs, recalled = "", hasRecalled } = await this.db.read(({ head }) => head);
    // Release 2.0 filled stores without them. If this fails, the next pull tries again.
    if (installs > 0) return hasRecalled ? undefined : this.#recall(this.#token, recalled).catch(() => undefined);
    await Promise.allSettled(this.db.pushes); // those of the last store may yet add to the list
    await this.#recall(this.#token, recalled);
    for (const token of this.db.formerTokens.filter((former) => former !== this.#token))
      await this.#recall(token, "").catch((error) => (error?.status === 401 ? undefined : Promise.reject(error)));
  }

  async #recall(token: string, from: string): Promise<void> {
    for (let after = from; ;) {
      const page = await this.link.as(token).retries(this.url, { after }, this.signal);
      if (page.retries.length === 0) {
        return this.#write(async ({ head }) => {
          head.hasRecalled ||= token === this.#token;
        });
      }
      after = page.after;
      await this.#write((tx) => {
        if (token === this.#token) tx.head.recalled = page.after;
        else tx.head.handOver = {};
        return rememberRecalled(tx, page);
      });
    }
  }

  /** Adds the idempotency keys of the saves that the tablet made as other edges to the present one's list. */
  async #handOver(tag: string): Promise<void> {
    while (await this.db.read(({ head }) => head.handOver)) {
      const { keep, after } = await this.db.read((tx) => nextToHandOver(tx, tag));
      if (keep.length > 0) await this.link.as(this.#token).retries(this.url, { after: "", keep }, this.signal);
      await this.#write(async ({ head }) => {
        head.handOver = after === undefined ? undefined : { after };
      });
    }
    this.db.formerTokens = [this.#token];
  }

  async #greet(hello: Hello): Promise<void> {
    await this.#write(async (tx) => {
      if (((await tx.get<Hello>("meta", "hello")) ?? hello).edge !== hello.edge) tx.head.handOver = {};
      tx.table("meta").put(hello, "hello");
      if (!this.#comparison) await expireSpares(tx); // or its install may yet tell of a restore
      const hasFormer = Object.values(tx.head.tokens ?? {}).some((token) => token !== this.#token);
      greetStreams(tx.head, hello, this.#token, hasFormer ? await spareStreams(tx) : []);
      if (this.#comparison) await forgetPosition(tx);
    });
    if (!this.answered) this.#handOver(heardTags(hello)[0]).catch(() => undefined); // the next pull goes on with it
    this.answered = true;
    this.stalledAt = hello.stalled ? (this.stalledAt ?? performance.now()) : undefined;
    this.onAnswer();
  }

  async #beginComparison(): Promise<Uint8Array> {
    const [keys, hashes]: [string[], Writer] = [[], new Writer()];
    for (let after: string | undefined = ""; after !== undefined;) {
      this.signal.throwIfAborted();
      const from: string = after;
      const entries = await this.db.read((tx) => scanStaged(tx, from, recordsAtOnce));
      for (const { key, record } of entries.filter((entry) => !isEmpty(entry.record))) {
        keys.push(key);
        hashes.raw(hashRecord(key, record));
      }
      after = entries.at(-1)?.key;
    }
    this.#comparison = { hashes: hashes.written(), keys, unsent: new Set(keys) };
    return hashes.written();
  }

  async #take(frame: Frame, run: Run): Promise<void> {
    switch (frame.kind) {
      case "hello":
        return this.#greet(frame.hello);
      case "changes":
        if (this.#comparison) return this.#stage(frame.changes);
        this.#uncommitted.push(frame.changes);
        return;
      case "stale":
        return this.#stageDeletions(frame.bitmap);
      case "skipped":
        return this.#checkGuess(new Sketch(frame.sketch));
      case "commit":
        if (frame.install !== (this.#comparison !== undefined))
          throw new Error("an install does not match a comparison");
        if (frame.install) return this.#install(frame);
        for (const change of this.#uncommitted.splice(0).flat()) run.changes.push(change);
        run.commits.push(frame);
        return;
      case "stable":
        run.stable.push(...frame.labels);
    }
  }

  async #stage(changes: Change[]): Promise<void> {
    for (const { key } of changes) this.#comparison?.unsent.delete(key);
    for (let i = 0; i < changes.length; i += recordsAtOnce) {
      const some = changes.slice(i, i + recordsAtOnce);
      await this.#write(async (tx) => {
        await keepValues(tx, some);
        const shown = await takeOverShed(tx, some);
        const rest = some.filter((change) => !shown.has(change));
        await changeView(tx, rest, true);
      });
    }
  }

  async #stageDeletions(stale: Uint8Array): Promise<void> {
    if (!this.#comparison) throw new Error("stale records are named outside a comparison");
    const { keys, unsent } = this.#comparison;
    const deleted = keys.filter((key, i) => (i >= this.#listed || (stale[i >> 3] >> (i & 7)) & 1) && unsent.has(key));
    await this.#stage(deleted.map(deletion));
  }

  /** Stages the deletion of each record that the parent has neither sent nor skipped. It throws if one that was skipped is not held. */
  async #checkGuess(sketch: Sketch): Promise<void> {
    if (!this.#comparison) throw new Error("records are skipped outside a comparison");
    const { hashes, keys, unsent } = this.#comparison;
    const view = new DataView(hashes.buffer, hashes.byteOffset);
    const hashOf = (i: number) => view.getBigUint64(8 * i);
    for (const [i, key] of keys.entries()) {
      if (i % (10 * recordsAtOnce) === 0) await this.db.read((tx) => tx.head); // so that the page can run
      if (unsent.has(key)) sketch.toggle(hashOf(i));
    }
    const differing = sketch.recover();
    const deleted = keys.filter((key, i) => unsent.has(key) && (differing?.delete(hashOf(i)) || hashOf(i) === 0n));
    if (differing?.size !== 0) throw new WrongGuess("the parent guessed wrongly what this tablet holds");
    await this.#stage(deleted.map(deletion));
  }

  async #install(commit: Commit): Promise<void> {
    await this.#write(async (tx) => {
      tx.head.held = this.#prefixes;
      await install(tx, commit, this.url);
      await expireSpares(tx);
    });
    this.#comparison = undefined;
  }

  #write<T>(body: (tx: Transaction) => Promise<T>): Promise<T> {
    return this.db.write(async (tx) => {
      if (tx.head.pull !== this.#id) throw new Error("another pull has begun, or the store has been evicted");
      if (await noteShed(tx)) throw new Error("another tab has shed operations since the pull began");
      return body(tx);
    });
  }
}
