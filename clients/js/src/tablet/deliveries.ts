// Decides when each stream is pushed, and with how much. It does no I/O and reads no clock. pusher.go and delivery.go in
// internal/edge/outbox are the same in Go, and tablet_steps_test.go holds the two to the same recorded steps.
import type { Head, Stream } from "./database.js";
import type { Pushed } from "./link.js";
import type { Dot } from "./record.js";
import { isPending, madeThrough } from "./streams.js";

const operationsMax = 1000;
/** A stream's pushes begin at the least size, which is two seconds of the slowest line. One operation may be larger. */
export const [pushBytesMin, pushBytesMax] = [1 << 10, 256 << 10];
/** How long a push should take. A member ends a slow request after three times that. */
const pushMs = 5000;
/** How many times larger a push may be than the last. */
const growthMax = 16;
/** A stream that gets nowhere waits for the least time, and then for twice as long after each try. */
const [retryMinMs, retryMaxMs] = [100, 4000];
/** If the view's receipt stays behind what the home has said for so long, the home may have lost that. */
const receiptWaitMs = 30_000;
/** A push that is older than this when a parent begins to answer again is from before the outage. */
const abandonAfterMs = 15_000;

/** How far one stream has been pushed. None of it needs to last. */
class Delivery {
  /** The view's receipt, and when that last rose or was last level with `sent`. */
  receipt = 0;
  movedAt = 0;
  /** The last that the home has said it made. The next push begins after it. */
  sent = 0;
  /** No push begins before `due`. */
  due = 0;
  pause = 0;
  /** About how many the next push may have. */
  bytes = 0;
  /** The next push has one operation: to find the one at fault, or just to hear how far the home is. */
  singly = false;
  /** The operation that the home's last answer said is in doubt, and the last that has been pushed behind one. */
  doubted = 0;
  shown = 0;
  /** The labels for whose vouchers the last answer asked. */
  unshown?: string;
  /** An operation of another stream, which the one numbered `follower` was found to wait for. */
  follows?: Dot;
  follower = 0;
  /** Why the last push did not get through. */
  waiting?: string;

  /** The step before each look at a stream. `installed` says that a comparison has ended since the last. */
  observe(receipt: number, installed: boolean, now: number): void {
    if (receipt !== this.receipt || receipt >= this.sent) [this.receipt, this.movedAt] = [receipt, now];
    if (installed || receipt > this.sent || now - this.movedAt >= receiptWaitMs)
      [this.sent, this.singly] = [receipt, receipt < this.sent];
  }

  fail(flight: Flight, why: string, status: number, now: number): void {
    [this.waiting, this.unshown] = [why, undefined];
    this.singly = status >= 400 && status < 500; // any one of the operations may be at fault
    this.bytes = flight.bytes / 2; // a slow line or a proxy's limit may have caused it
    this.#backOff();
    this.due = now + this.pause;
  }

  answer(flight: Flight, { made, waiting, unshown, in_doubt: doubted = 0 }: Pushed, now: number): void {
    const [short, advanced] = [made < flight.last, made > this.sent];
    const setAside = this.doubted > 0 && made >= this.doubted;
    const asksAnew = doubted > this.doubted || (unshown !== undefined && (this.unshown === undefined || advanced));
    [this.unshown, this.doubted, this.waiting] = [unshown, doubted, waiting];
    // What is held is not sent over and over: one operation is enough to learn that the wait is over.
    [this.sent, this.singly] = [Math.max(made, this.receipt), short];
    // But a later one may prove that one in doubt was made, and the home looks only within a push.
    if (doubted > 0 && !setAside && flight.last > this.shown) [this.shown, this.singly] = [flight.last, false];
    this.bytes = Math.max(this.bytes, (flight.bytes * pushMs) / Math.max(now - flight.sentAt, pushMs / growthMax));
    if (advanced) this.pause = 0;
    if (short && !setAside && !asksAnew) this.#backOff();
    this.due = now + this.pause;
  }

  #backOff(): void {
    this.pause = Math.min(Math.max(2 * this.pause, retryMinMs), retryMaxMs);
  }
}

/** A push that has been ordered, and not yet ended. `last` is 0 until it has something to send. */
interface Flight {
  home: number;
  orderedAt: number;
  sentAt: number;
  last: number;
  bytes: number;
}

/** Which of a stream's operations to push: those after a number, up to a count and a size. */
export interface Order {
  stream: string;
  after: number;
  count: number;
  bytes: number;
  /** The first must be set aside, durably, and go without its writes. */
  aside: boolean;
  unshown?: string;
}

/** A push is an order from {@link tick}, then {@link assembled}, then an answer or a failure, and then {@link end}. */
export class Deliveries {
  readonly #all = new Map<string, Delivery>();
  readonly #flights = new Map<string, Flight>();
  #installs = 0;

  /** Returns the pushes that are due. A home has one at a time, since a browser has few connections. */
  tick(now: number, head: Head): Order[] {
    const kept = new Map([...head.streams].filter(([, { dropped, last }]) => dropped < last));
    for (const id of this.#all.keys()) if (!kept.has(id)) this.#all.delete(id);
    for (const [id, stream] of kept) this.#of(id).observe(madeThrough(stream), head.installs !== this.#installs, now);
    this.#installs = head.installs;
    const busy = new Set([...this.#flights.values()].map(({ home }) => home));
    // The longest overdue go first, so streams that only wait cannot keep out the one that they wait for.
    const due = [...kept]
      .filter(([id, { last }]) => this.#of(id).sent < last && this.#of(id).due <= now && !this.#isHeldBack(head, id))
      .sort(([a], [b]) => this.#of(a).due - this.#of(b).due || (a < b ? -1 : 1));
    return due.flatMap(([id, stream]) => {
      if (busy.has(stream.home)) return [];
      busy.add(stream.home);
      this.#flights.set(id, { home: stream.home, orderedAt: now, sentAt: now, last: 0, bytes: 0 });
      return this.#order(id, stream);
    });
  }

  /** Ends every pause, since a parent has answered. It returns the streams whose pushes are from before an outage. */
  linked(now: number): string[] {
    for (const delivery of this.#all.values()) [delivery.due, delivery.pause] = [0, 0];
    return [...this.#flights].filter(([, { orderedAt }]) => now - orderedAt > abandonAfterMs).map(([id]) => id);
  }

  /**
   * Returns how many of a push's operations may go: those before the first that follows an unsent one. The home would
   * only spend its turn waiting for that.
   */
  assembled(now: number, head: Head, id: string, operations: { label: Dot; after: Dot[]; bytes: number }[]): number {
    const awaited = operations.map(({ after }) => after.find((label) => this.#isUnsent(head, label)));
    const going = awaited.some(Boolean) ? operations.slice(0, awaited.findIndex(Boolean)) : operations;
    if (awaited[0])
      Object.assign(this.#of(id), { follows: awaited[0], follower: operations[0].label.counter, waiting: undefined });
    const bytes = going.reduce((sum, operation) => sum + operation.bytes, 0);
    Object.assign(this.#flight(id), { sentAt: now, last: going.at(-1)?.label.counter ?? 0, bytes });
    return going.length;
  }

  answered(now: number, id: string, pushed: Pushed): void {
    this.#of(id).answer(this.#flight(id), pushed, now);
  }

  /** `status` is that of the member's refusal, or 0. */
  failed(now: number, id: string, why: string, status: number): void {
    this.#of(id).fail(this.#flight(id), why, status, now);
  }

  /** Lets the stream's home have another push. */
  end(id: string): void {
    this.#flights.delete(id);
  }

  /** Returns why some stream's pending operations wait, if any do. */
  waiting(head: Head): string | undefined {
    const pending = [...head.streams].filter(([id, { last }]) => isPending(head, id, last));
    return pending.map(([id]) => this.#of(id).waiting).find(Boolean);
  }

  #order(stream: string, { last, asideThrough = 0 }: Stream): Order {
    const { sent, singly, bytes, doubted, unshown } = this.#of(stream);
    const aside = doubted === sent + 1 && sent < asideThrough;
    // One more goes with an operation that is set aside, so that the answer says whether that is in doubt too.
    const count = Math.min((singly ? 1 : last - sent) + (aside ? 1 : 0), operationsMax);
    return { stream, after: sent, count, bytes: Math.min(Math.max(bytes, pushBytesMin), pushBytesMax), aside, unshown };
  }

  #of(id: string): Delivery {
    const delivery = this.#all.get(id) ?? new Delivery();
    this.#all.set(id, delivery);
    return delivery;
  }

  #flight(id: string): Flight {
    const flight = this.#flights.get(id);
    if (!flight) throw new Error("a stream that is not being pushed has had an answer");
    return flight;
  }

  /** Reports whether an operation is pending, and its home has yet to say that it is made. */
  #isUnsent(head: Head, { origin, counter }: Dot): boolean {
    return isPending(head, origin, counter) && counter > this.#of(origin).sent;
  }

  #isHeldBack(head: Head, id: string): boolean {
    const { follows, follower, sent } = this.#of(id);
    return follows !== undefined && follower === sent + 1 && this.#isUnsent(head, follows);
  }
}
