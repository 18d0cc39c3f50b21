// Hands pending operations to their homes. A home makes each number once, so any push may be repeated.
import type { DepotError } from "../errors.js";
import { sleep } from "../transport.js";
import { isAside, keepAside, streamsAside } from "./aside.js";
import { readProgress } from "./commit.js";
import type { Database, Head, Stream, Transaction } from "./database.js";
import { Deliveries, type Order, pushBytesMin } from "./deliveries.js";
import type { Hello } from "./frames.js";
import { answerMs, asDepotError, type Link, moreTelling, type Pushed } from "./link.js";
import { clockOf, nextOperations, type Queued } from "./outbox.js";
import { type Dot, spell } from "./record.js";
import { refusal } from "./refusal.js";
import { encodedBytes, encodePush, type Push } from "./requests.js";
import { isSpare } from "./spares.js";
import type { Tabs } from "./tabs.js";
import { vouchersFor } from "./vouchers.js";

/** The slowest line, of 4 kbit/s, takes so many times as long as a push is given at first. */
const slownessMax = 16;
/** Each push carries a clock of several kilobytes, so saves that come faster than this share one. */
const pushEveryMs = 500;
/** How long an unblocked operation is pushed again while its home waits, as it does to hear from the other members. */
const unblockMs = 30_000;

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
  const { stream: id, count, bytes = 0, remake } = choice;
  const stream = tx.head.streams.get(id);
  if (!stream) return undefined;
  const next = await nextOperations(tx, id, choice.after, count, bytes);
  if (next.length === 0) return undefined;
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
  const dated = (await tx.get<Hello>("meta", "hello"))?.saved_at;
  return { home, disk, operations, unblock, remake, oldest, dated, clock, vouchers, token, parent: progress.url };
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

/**
 * Pushes an unblocked operation, once a plain push has shown which vouchers that needs, and reports whether it was made.
 * It outlasts a passing wait.
 */
export async function pushUnblocked(db: Database, link: Link, request: Prepared, signal: AbortSignal): Promise<boolean> {
  link.preferred = request.parent; // only through the view's parent may a home pass over the operations before it
  for (const until = performance.now() + unblockMs; ; await sleep(pushEveryMs, signal)) {
    const { unshown } = await push(link, { ...request, unblock: false, remake: false }, signal);
    const vouchers = await db.read((tx) => vouchersFor(tx, unshown));
    const { waiting, in_doubt: doubted } = await push(link, { ...request, vouchers }, signal);
    if (!waiting || doubted) return !doubted;
    if (performance.now() > until) throw refusal("syncing", waiting);
  }
}

async function pushToAny(link: Link, request: Prepared, signal: AbortSignal, slowness: number): Promise<Pushed> {
  let failure: DepotError | undefined;
  for (const url of link.parents()) {
    try {
      const oldest = request.oldest && url === request.parent;
      const send = (dated?: boolean) => link.push(url, encodePush({ ...request, oldest, dated }), slowness, signal);
      // It may be on release 3.0, and too far behind to say hello. The saves matter more than their times.
      return await send(request.dated).catch((error) =>
        request.dated && error?.status === 400 ? send(false) : Promise.reject(error),
      );
    } catch (thrown) {
      failure = moreTelling(failure, asDepotError(thrown));
    }
  }
  throw failure;
}

/** Does the I/O that {@link Deliveries} asks for. */
export class Pusher {
  readonly #deliveries = new Deliveries();
  /** Ends each push that is under way, by its stream. */
  readonly #running = new Map<string, AbortController>();
  /** How many times the usual time a push is given. */
  #slowness = 1;

  constructor(
    readonly db: Database,
    readonly link: Link,
    readonly tabs: Tabs,
    readonly signal: AbortSignal,
  ) {}

  /** Begins whichever pushes are due. */
  start(head: Head): void {
    for (const order of this.#deliveries.tick(performance.now(), head))
      void this.db.pushing(this.#push(order, head.streams.get(order.stream) as Stream));
    const waiting = this.#deliveries.waiting(head);
    if (waiting !== this.tabs.state.waiting) this.tabs.announce({ waiting });
  }

  /** Is told of each hello. After an outage it gives up the pushes from before that, unless the line is slow. */
  linked(afterOutage: boolean): void {
    for (const id of this.#deliveries.linked(performance.now()))
      if (afterOutage && this.#slowness === 1) this.#running.get(id)?.abort(new Error("it is from before an outage"));
  }

  async #push(order: Order, { open, last }: Stream): Promise<void> {
    const [id, began, abandon] = [order.stream, performance.now(), new AbortController()];
    this.#running.set(id, abandon);
    let [sent, made] = [0, 0];
    try {
      if (order.aside) await this.db.write((tx) => keepAside(tx, id, order.after + 1));
      const choice = { ...order, unblock: order.aside };
      const { head, request } = await this.db.read(async (tx) => ({ head: tx.head, request: await prepare(tx, choice) }));
      const sized = request?.operations.map((op) => ({ ...op, bytes: encodedBytes(op) })) ?? [];
      const count = this.#deliveries.assembled(performance.now(), head, id, sized);
      if (request && count > 0) {
        request.operations.length = count;
        sent = sized.slice(0, count).reduce((sum, { bytes }) => sum + bytes, 0);
        const answer = await push(this.link, request, AbortSignal.any([this.signal, abandon.signal]), this.#slowness);
        this.#deliveries.answered(performance.now(), id, answer);
        made = answer.made;
        if (performance.now() - began < answerMs && sent > pushBytesMin) this.#slowness = 1;
      }
    } catch (thrown) {
      const { message, status } = asDepotError(thrown);
      this.#deliveries.failed(performance.now(), id, message, status);
      const late = abandon.signal.aborted || performance.now() - began >= answerMs;
      if (late && sent > pushBytesMin) this.#slowness = Math.min(2 * this.#slowness, slownessMax);
      if (open && [400, 403, 413].includes(status)) await this.#close(id);
    }
    this.#running.delete(id);
    // A backlog goes without a pause.
    if (open && made >= last) await sleep(began + pushEveryMs - performance.now(), this.signal);
    this.#deliveries.end(id);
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
