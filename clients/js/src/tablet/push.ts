// Hands pending operations to their homes. A home makes each number once, so any push may be repeated.
import type { DepotError } from "../errors.js";
import { sleep } from "../transport.js";
import { isAside, keepAside, streamsAside } from "./aside.js";
import { readProgress } from "./commit.js";
import type { Database, Head, Stream, Transaction } from "./database.js";
import { answerMs, asDepotError, type Link, moreTelling, type Pushed } from "./link.js";
import { clockOf, nextOperations, type Queued } from "./outbox.js";
import { type Dot, spell } from "./record.js";
import { refusal } from "./refusal.js";
import { encodedBytes, encodePush, type Push } from "./requests.js";
import { isSpare } from "./spares.js";
import { isPending, madeThrough } from "./streams.js";
import type { Tabs } from "./tabs.js";
import { vouchersFor } from "./vouchers.js";

const operationsMax = 1000;
/** A stream's pushes begin at the least size, which is two seconds of the slowest line. One operation may be larger. */
const [pushBytesMin, pushBytesMax] = [1 << 10, 256 << 10];
/** How long a push should take. A member ends a slow request after three times that. */
const pushMs = 5000;
const growthMax = 16;
/** The slowest line, of 4 kbit/s, takes so many times as long as a push is given at first. */
const slownessMax = 16;
/** Each push carries a clock of several kilobytes, so saves that come faster than this share one. */
const pushEveryMs = 500;
/** The longest wait before a stream that got nowhere is tried again. */
const retryMaxMs = 5000;
/** If the view's receipt stands still for so long, the home may have lost what it said it had made. */
const doubtAfterMs = 30_000;
/** How long an unblocked operation is pushed again while its home waits, as it does to hear from the other members. */
const unblockMs = 30_000;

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
  /** The most that the next push may have, and how many times the usual time it is given. */
  bytes: number;
  slowness: number;
  /** An operation of another stream, which the next one to push was last found to wait for. It lapses if `made` moves. */
  follows?: Dot;
  /** The last push was refused, perhaps for a later operation, so the next has only one. */
  refused: boolean;
  /** The operation that the home's last answer said is in doubt. */
  doubted?: number;
  /** As in that answer. */
  unshown?: string;
  waiting?: string;
}

/** Which of a stream's operations to push: those after a number, up to a count and a size. */
interface Choice {
  stream: string;
  after: number;
  count: number;
  bytes?: number;
  unblock: boolean;
  remake?: boolean;
  /** As in the last answer. */
  unshown?: string;
}

interface Prepared extends Push {
  /** The token under which the stream was written. */
  token?: string;
  /** The address of the view's parent. */
  parent?: string;
}

/** Returns undefined if there is no such operation. */
export async function prepare(tx: Transaction, choice: Choice): Promise<Prepared | undefined> {
  const { stream: id, after, count, bytes = 0, remake } = choice;
  const [stream, next] = [tx.head.streams.get(id), await nextOperations(tx, id, after, count, bytes)];
  if (!stream || next.length === 0) return undefined;
  const isKept = ({ origin, counter }: Dot) => counter > (tx.head.streams.get(origin)?.dropped ?? counter);
  const operations = next
    .filter(({ installs }) => installs === next[0].installs)
    .map((op) => ({ ...op, after: op.after.filter(isKept) }));
  // A write may have thinned a value for better ones of a stream, which will now never be made.
  const unsure = await streamsAside(tx);
  // They were set aside by the page, or by an install that found them lost.
  const mayPrecede = (op: Queued) => op.label.counter <= (stream.asideThrough ?? 0) || op.installs < tx.head.installs;
  for (const { writes } of operations.filter(mayPrecede)) {
    for (const write of writes) write.thins = write.thins.filter(({ dot }) => !unsure.has(dot.origin));
  }
  // One that has been set aside goes without its writes, even to a restored home that does not doubt it.
  for (const op of unsure.has(id) ? operations : []) if (await isAside(tx, spell(op.label))) op.writes = [];
  // Only a push's first operation may have no write, as an emptied spare has, and only if it is unblocked.
  const emptied = operations.findIndex(({ writes }, i) => i > 0 && writes.length === 0);
  if (emptied > 0) operations.length = emptied;
  const unblock = choice.unblock || operations[0].writes.length === 0;
  const { home, disk, token, dropped } = stream;
  const progress = await readProgress(tx);
  // A home skips whatever it lacks before the oldest, so that must have no spare before it.
  const oldest = next[0].label.counter === dropped + 1 && !(await isSpare(tx, id, dropped));
  const clock = await clockOf(tx, next[0], progress.clock);
  const vouchers = await vouchersFor(tx, choice.unshown);
  return { home, disk, operations, unblock, remake, oldest, clock, vouchers, token, parent: progress.url };
}

/** Pushes with the present token, or if that is forbidden with the stream's own. */
export async function push(link: Link, request: Prepared, signal: AbortSignal, slowness = 1): Promise<Pushed> {
  try {
    return await pushToAny(link, request, signal, slowness);
  } catch (refused) {
    if (asDepotError(refused).status !== 403 || !request.token) throw refused;
    return pushToAny(link.as(request.token), request, signal, slowness).catch((error) => {
      throw error.status === 401 ? refused : error;
    });
  }
}

/** Pushes an unblocked operation, once a plain push has shown which vouchers that needs. It outlasts a passing wait. */
export async function pushUnblocked(db: Database, link: Link, request: Prepared, signal: AbortSignal): Promise<void> {
  link.preferred = request.parent; // only through the view's parent may a home pass over the operations before it
  for (const until = performance.now() + unblockMs; ; await sleep(pushEveryMs, signal)) {
    const { unshown } = await push(link, { ...request, unblock: false, remake: false }, signal);
    const vouchers = await db.read((tx) => vouchersFor(tx, unshown));
    const { waiting, in_doubt: doubted } = await push(link, { ...request, vouchers }, signal);
    if (!waiting || doubted) return;
    if (performance.now() > until) throw refusal("syncing", waiting);
  }
}

async function pushToAny(link: Link, request: Prepared, signal: AbortSignal, slowness: number): Promise<Pushed> {
  let failure: DepotError | undefined;
  for (const url of link.parents()) {
    try {
      const body = encodePush({ ...request, oldest: request.oldest && url === request.parent });
      return await link.push(url, body, slowness, signal);
    } catch (thrown) {
      failure = moreTelling(failure, asDepotError(thrown));
    }
  }
  throw failure;
}

/**
 * Sizes a stream's next push. That halves after a failure, which a slow line or a proxy's limit may have caused, and
 * otherwise rises towards what the line carries in good time. internal/edge/outbox/delivery.go is the same in Go.
 */
function resize(attempts: Attempts, sent: number, tookMs: number, failed: boolean): void {
  const bytes = failed ? sent / 2 : Math.max(attempts.bytes, (sent * pushMs) / Math.max(tookMs, pushMs / growthMax));
  attempts.bytes = Math.min(Math.max(bytes, pushBytesMin), pushBytesMax);
  if (tookMs < answerMs && !failed) attempts.slowness = 1;
  else if (tookMs >= answerMs && failed && sent > pushBytesMin)
    attempts.slowness = Math.min(2 * attempts.slowness, slownessMax);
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

  /** Begins whichever pushes are due. A home's turn goes to its stream that has been due for longest. */
  start(head: Head): void {
    for (const id of this.#attempts.keys()) {
      const stream = head.streams.get(id);
      if (!stream || madeThrough(stream) === stream.last) this.#attempts.delete(id);
    }
    const unsent = [...head.streams]
      .filter(([, stream]) => madeThrough(stream) < stream.last && !this.#busyHomes.has(stream.home))
      .map(([id, stream]) => ({ id, stream, attempts: this.#review(id, stream, head.installs) }))
      .sort((a, b) => a.attempts.notBefore - b.attempts.notBefore);
    for (const { id, stream, attempts } of unsent) {
      const held = this.#busyHomes.has(stream.home) || (attempts.follows && this.#isUnmade(head, attempts.follows));
      const due = attempts.made < stream.last && attempts.notBefore <= performance.now();
      if (due && !held) void this.db.pushing(this.#push(head, id, stream, attempts));
    }
    const waiting = [...this.#attempts.values()].find((attempts) => attempts.waiting)?.waiting;
    if (waiting !== this.tabs.state.waiting) this.tabs.announce({ waiting });
  }

  /** Ends every wait, since a parent has answered. */
  retryNow(): void {
    for (const attempts of this.#attempts.values()) [attempts.failures, attempts.notBefore] = [0, 0];
  }

  #isUnmade(head: Head, { origin, counter }: Dot): boolean {
    return isPending(head, origin, counter) && counter > (this.#attempts.get(origin)?.made ?? 0);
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
      bytes: pushBytesMin,
      slowness: 1,
      refused: false,
    };
    const { made } = attempts;
    if (attempts.installs !== installs || (attempts.receipt === receipt && since - attempts.since > doubtAfterMs)) {
      Object.assign(attempts, { made: receipt, receipt, installs, since });
    } else if (attempts.receipt !== receipt) {
      Object.assign(attempts, { made: Math.max(attempts.made, receipt), receipt, since });
    }
    if (attempts.made !== made) attempts.follows = undefined;
    this.#attempts.set(id, attempts);
    return attempts;
  }

  async #push(head: Head, id: string, stream: Stream, attempts: Attempts): Promise<void> {
    const { home, last, open, asideThrough = 0 } = stream;
    this.#busyHomes.add(home);
    const [after, began] = [attempts.made, performance.now()];
    const { unshown } = attempts;
    attempts.unshown = undefined; // after a failure, the next push may go to a member that knows no vouchers
    let [sent, failed] = [0, false];
    try {
      const aside = attempts.doubted === after + 1 && after < asideThrough;
      if (aside) await this.db.write((tx) => keepAside(tx, id, after + 1));
      // One more goes with an operation that is set aside, so that the answer says whether that is in doubt too.
      const count = attempts.refused ? 1 : aside ? 2 : operationsMax;
      const choice = { stream: id, after, count, bytes: attempts.bytes, unblock: aside, unshown };
      const request = await this.db.read((tx) => prepare(tx, choice));
      const operations = request?.operations ?? [];
      // The home would only spend this turn waiting for an operation that is still here.
      const awaited = operations.map((op) => op.after.find((label) => this.#isUnmade(head, label)));
      if (awaited.some(Boolean)) operations.length = awaited.findIndex(Boolean);
      attempts.follows = awaited[0];
      if (request && operations.length > 0) {
        sent = operations.reduce((sum, op) => sum + encodedBytes(op), 0);
        const answer = await push(this.link, request, this.signal, attempts.slowness);
        const { made, waiting, in_doubt: doubted } = answer;
        attempts.unshown = answer.unshown;
        Object.assign(attempts, { made: doubted ? doubted - 1 : made, waiting, doubted, refused: false });
      }
    } catch (thrown) {
      const error = asDepotError(thrown);
      [attempts.waiting, failed] = [error.message, true];
      attempts.refused = [400, 403, 413].includes(error.status);
      if (attempts.refused && open) await this.#close(id);
    }
    if (sent > 0) resize(attempts, sent, performance.now() - began, failed);
    attempts.failures = attempts.made > after || (attempts.follows && !failed) ? 0 : attempts.failures + 1;
    attempts.notBefore = performance.now() + Math.min(pushEveryMs * attempts.failures, retryMaxMs);
    // A backlog goes without a pause.
    if (open && attempts.made >= last) await sleep(began + pushEveryMs - performance.now(), this.signal);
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
