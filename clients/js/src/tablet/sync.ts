// The background work of the tab that leads: pulling, pushing, reporting and tidying.
import type { DepotError } from "../errors.js";
import { backoff, sleep } from "../transport.js";
import { readProgress } from "./commit.js";
import type { Database } from "./database.js";
import { asDepotError, type Link, MadeRoom, moreTelling } from "./link.js";
import { oldestPendingMs } from "./outbox.js";
import { type Search, soundParent, sources } from "./parents.js";
import { Pull, recordsAtOnce, WrongGuess } from "./pull.js";
import { Pusher } from "./push.js";
import { shed } from "./shed.js";
import { countPending } from "./streams.js";
import type { LinkState, Tabs } from "./tabs.js";
import { tidyView } from "./view.js";

const reportEveryMs = 10_000;
/** How long a pull that has made room stays away, so that a call and its preflight both get through. */
const roomMs = 250;
/** The wait after a failure that trying again is unlikely to cure, such as a refused token or a full disk. */
const refusedWaitMs = 3000;
/** How long a parent may take no edits before the tablet looks for another. */
const stalledMaxMs = 10_000;
/** A page cannot see a proxy's 413. So after so many requests with hashes in a row have had no answer, each has a quarter fewer. */
const unansweredMax = 2;

export class Sync {
  readonly #pusher: Pusher;
  #pull?: Pull;
  #leave = new AbortController();
  #unanswered = 0;
  #search?: Search & { store: string };
  /** Names the latest install, as of the last look for pushes, so that tidying needs no read of its own after each save. */
  #install = "";

  constructor(
    readonly db: Database,
    readonly link: Link,
    readonly tabs: Tabs,
    readonly signal: AbortSignal,
  ) {
    this.#pusher = new Pusher(db, link, tabs, signal);
  }

  /** Runs until the signal aborts. */
  async run(): Promise<void> {
    this.#announce({ connected: false, error: undefined });
    await Promise.all([
      this.#persist(() => this.#keepPulling()),
      this.#persist(() => this.tabs.until(() => this.#startPushes(), this.signal)),
      this.#persist(() => this.#keepReporting()),
      this.#persist(() => this.#leaveIfStalled()),
      this.#persist(() => this.#keepTidy()),
    ]);
  }

  /** Starts a loop again whenever it fails. The pull's loop is the one that says what is wrong. */
  async #persist(loop: () => Promise<unknown>): Promise<void> {
    while (!this.signal.aborted) await loop().catch(() => sleep(refusedWaitMs, this.signal));
  }

  #announce(change: Partial<LinkState>): void {
    if (!this.signal.aborted) this.tabs.announce(change);
  }

  async #startPushes(): Promise<undefined> {
    const head = await this.db.read((tx) => tx.head);
    this.#install = `${head.store} ${head.installs}`;
    if (!this.signal.aborted) this.#pusher.start(head);
  }

  async #keepPulling(): Promise<void> {
    this.link.preferred = (await this.db.read(readProgress)).url;
    for (let failures = 0; !this.signal.aborted; failures++) {
      const began = performance.now();
      const error = await this.#pullFromAny().catch(asDepotError);
      if (performance.now() - began > reportEveryMs) failures = 0;
      this.#announce({ connected: false, error: { code: error.code, message: error.message } });
      const refused = error.code === "disk_full" || (error.code !== "unreachable" && error.status < 500);
      await sleep(backoff(failures, error) + (refused ? refusedWaitMs : 0), this.signal);
    }
  }

  /** Follows the first parent that answers, and returns why that ended, or why none did. */
  async #pullFromAny(): Promise<DepotError> {
    let failure: DepotError | undefined;
    const { installs, store } = await this.db.read(({ head }) => head);
    if (this.#search?.store !== store) this.#search = { store, began: performance.now() };
    for (const url of installs === 0 ? await sources(this.link, this.#search, this.signal) : this.link.parents()) {
      const error = asDepotError(await this.#pullFrom(url, store).catch((thrown) => thrown));
      const answered = this.#pull?.answered;
      if (answered) this.#unanswered = 0;
      else if (this.#pull?.hashed && (error.code === "unreachable" || error.status === 413)) this.#unanswered++;
      this.#pull = undefined;
      // If this fails, the next pull leads here again.
      if (error.code === "disk_full") await shed(this.db, this.link, url, this.signal).catch(() => undefined);
      if (answered) return error;
      failure = moreTelling(failure, error);
    }
    return asDepotError(failure);
  }

  async #pullFrom(url: string, store: string): Promise<void> {
    // This also spares hashing every record for a parent that is out of reach, or that refuses the token.
    await this.#report(url).catch((error) => (error?.status === 400 ? undefined : Promise.reject(error)));
    this.#leave = new AbortController();
    const run = (compare: boolean) => {
      this.#pull = new Pull(this.db, this.link, url, store, AbortSignal.any([this.signal, this.#leave.signal]), () => {
        this.link.preferred = url;
        this.#pusher.linked(!this.tabs.state.connected);
        this.#announce({ connected: true, error: undefined });
      });
      return this.#pull.run(compare, 0.75 ** Math.max(0, this.#unanswered - unansweredMax));
    };
    for (;;) {
      await run(false)
        .catch((error) => (error?.code === "compare_required" ? run(true) : Promise.reject(error)))
        .catch((error) => (error instanceof WrongGuess ? run(true) : Promise.reject(error)))
        .catch((error) => (error instanceof MadeRoom ? sleep(roomMs, this.signal) : Promise.reject(error)));
    }
  }

  async #keepReporting(): Promise<void> {
    await sleep(reportEveryMs, this.signal);
    if (this.#pull?.answered) await this.#report(this.#pull.url);
  }

  async #leaveIfStalled(): Promise<void> {
    await sleep(stalledMaxMs / 2, this.signal);
    const pull = this.#pull;
    if (pull?.stalledAt === undefined || performance.now() - pull.stalledAt < stalledMaxMs) return;
    const sound = await soundParent(this.link, (await this.db.read(readProgress)).clock, this.signal);
    if (!sound || sound === pull.url || pull !== this.#pull) return;
    this.link.preferred = sound;
    this.#leave.abort(new Error("it takes no edits"));
  }

  async #report(url: string): Promise<void> {
    const report = await this.db.read(async (tx) => ({
      pending: countPending(tx.head),
      oldest_pending_ms: await oldestPendingMs(tx),
      lag_ms: Math.max(0, Date.now() - (tx.head.currentAt ?? Date.now())),
      waiting: this.tabs.state.waiting?.slice(0, 200).replace(/\p{Surrogate}/gu, "") ?? "",
    }));
    await this.link.report(url, report, this.signal);
  }

  async #keepTidy(): Promise<void> {
    for (let tidied = ""; ;) {
      tidied = await this.tabs.until(async () => this.#install !== tidied && this.#install, this.signal);
      while (await this.db.write((tx) => tidyView(tx, recordsAtOnce))) this.signal.throwIfAborted();
    }
  }
}
