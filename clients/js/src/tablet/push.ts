// Hands pending operations to their homes. A home makes each number once, so any push may be repeated.
import type { DepotError } from "../errors.js";
import { sleep } from "../transport.js";
import { keepAside } from "./aside.js";
import { readProgress } from "./commit.js";
import type { Database, Head, Stream } from "./database.js";
import { asDepotError, type Link, moreTelling, type Pushed } from "./link.js";
import { clockOf, madeThrough, nextOperations } from "./outbox.js";
import { encodePush } from "./requests.js";
import type { Tabs } from "./tabs.js";

const operationsMax = 1000;
/** A push ends with the operation that passes this, so that a thin or broken line still gets some through. */
const pushBytes = 256 << 10;
/** Each push carries a clock of several kilobytes, so saves that come faster than this share one. */
const pushEveryMs = 500;
/** The longest wait before a stream that got nowhere is tried again. */
const retryMaxMs = 5000;
/** If the view's receipt stands still for so long, the home may have lost what it said it had made. */
const doubtAfterMs = 30_000;

/** What this tab has learned of a stream. None of it needs to last. */
interface Attempts {
  /** What the home last said. */
  made: number;
  /** The view's receipt and installs, and when either last changed. */
  receipt: number;
  installs: number;
  since: number;
  failures: number;
  notBefore: number;
  /** The last push was refused, perhaps for a later operation, so the next has only one. */
  refused: boolean;
  /** The operation that the home's last answer said is in doubt. */
  doubted?: number;
  waiting?: string;
}

/** Pushes a stream's operations after a number, through the first parent that answers. */
export async function push(
  db: Database,
  link: Link,
  {
    stream,
    home,
    after,
    count,
    unblock,
    remake = false,
    aside = false,
  }: {
    stream: string;
    home: number;
    after: number;
    count: number;
    unblock: boolean;
    remake?: boolean;
    aside?: boolean;
  },
  signal: AbortSignal,
): Promise<Pushed> {
  const request = await db.read(async (tx) => {
    const next = await nextOperations(tx, stream, after, count, pushBytes);
    if (next.length === 0) return undefined;
    const dropped = (id: string) => tx.head.streams.get(id)?.dropped ?? Number.POSITIVE_INFINITY;
    const operations = next
      .filter(({ installs }) => installs === next[0].installs)
      .map((op) => ({ ...op, after: op.after.filter(({ origin, counter }) => counter > dropped(origin)) }));
    if (aside && next[0].label.counter === after + 1) operations[0].writes = [];
    const oldest = next[0].label.counter === dropped(stream) + 1;
    const clock = await clockOf(tx, next[0], (await readProgress(tx)).clock);
    return { home, disk: tx.head.streams.get(stream)?.disk ?? 0, operations, unblock, remake, oldest, clock };
  });
  if (!request) return { made: after };
  const body = encodePush(request);
  let failure: DepotError | undefined;
  for (const url of link.parents()) {
    try {
      return await link.push(url, body, signal);
    } catch (thrown) {
      failure = moreTelling(failure, asDepotError(thrown));
    }
  }
  throw failure;
}

/** Pushes to each home by itself, so that one which is cut off delays no other. */
export class Pusher {
  readonly #attempts = new Map<string, Attempts>();
  readonly #busyHomes = new Set<number>();

  constructor(
    readonly db: Database,
    readonly link: Link,
    readonly tabs: Tabs,
    readonly signal: AbortSignal,
  ) {}

  /** Begins whichever pushes are due. A home's streams go in order, since later ones may wait for earlier. */
  start(head: Head): void {
    for (const id of this.#attempts.keys()) {
      const stream = head.streams.get(id);
      if (!stream || madeThrough(stream) === stream.last) this.#attempts.delete(id);
    }
    for (const [id, stream] of head.streams) {
      if (madeThrough(stream) === stream.last || this.#busyHomes.has(stream.home)) continue;
      const attempts = this.#review(id, stream, head.installs);
      if (attempts.made < stream.last && attempts.notBefore <= performance.now()) void this.#push(id, stream, attempts);
    }
    const waiting = [...this.#attempts.values()].find((attempts) => attempts.waiting)?.waiting;
    if (waiting !== this.tabs.state.waiting) this.tabs.announce({ waiting });
  }

  /** Ends every wait, since a parent has answered. */
  retryNow(): void {
    for (const attempts of this.#attempts.values()) [attempts.failures, attempts.notBefore] = [0, 0];
  }

  #review(id: string, stream: Stream, installs: number): Attempts {
    const [receipt, since] = [madeThrough(stream), performance.now()];
    const attempts = this.#attempts.get(id) ?? {
      made: receipt,
      receipt,
      installs,
      since,
      failures: 0,
      notBefore: 0,
      refused: false,
    };
    if (attempts.installs !== installs || (attempts.receipt === receipt && since - attempts.since > doubtAfterMs)) {
      Object.assign(attempts, { made: receipt, receipt, installs, since });
    } else if (attempts.receipt !== receipt) {
      Object.assign(attempts, { made: Math.max(attempts.made, receipt), receipt, since });
    }
    this.#attempts.set(id, attempts);
    return attempts;
  }

  async #push(id: string, { home, last, open, asideThrough = 0 }: Stream, attempts: Attempts): Promise<void> {
    this.#busyHomes.add(home);
    const [after, began] = [attempts.made, performance.now()];
    try {
      const aside = attempts.doubted === after + 1 && after < asideThrough;
      if (aside) await this.db.write((tx) => keepAside(tx, id, after + 1));
      // One more goes with an operation that is set aside, so that the answer says whether that is in doubt too.
      const count = attempts.refused ? 1 : aside ? 2 : operationsMax;
      const request = { stream: id, home, after, count, unblock: aside, aside };
      const { made, waiting, in_doubt: doubted } = await push(this.db, this.link, request, this.signal);
      Object.assign(attempts, { made: doubted ? doubted - 1 : made, waiting, doubted, refused: false });
    } catch (thrown) {
      const error = asDepotError(thrown);
      attempts.waiting = error.message;
      attempts.refused = [400, 403, 413].includes(error.status);
      if (attempts.refused && open) await this.#close(id);
    }
    attempts.failures = attempts.made > after ? 0 : attempts.failures + 1;
    // A backlog goes without a pause.
    if (attempts.failures > 0)
      attempts.notBefore = performance.now() + Math.min(pushEveryMs * attempts.failures, retryMaxMs);
    else if (open && attempts.made >= last) await sleep(began + pushEveryMs - performance.now(), this.signal);
    this.#busyHomes.delete(home);
    this.tabs.announce();
  }

  /** Keeps later writes of other keys from waiting behind an operation that is refused. */
  async #close(id: string): Promise<void> {
    const closing = this.db.write(({ head }) => {
      const stream = head.streams.get(id);
      if (stream) stream.open = false;
    });
    await closing.catch(() => undefined); // the next refusal tries again
  }
}
