// Gives the recorded steps of an edge's outbox to the tablet's own, on IndexedDB, and returns what that did after each.
// internal/edge/outbox/outboxtest has the steps' meaning.
const load = (name) => import(`/node_modules/depot-ledger/dist/${name}.js`);
const { DepotError } = await load("errors");
const { fromHex, hex, utf8 } = await load("tablet/codec");
const { advance, install } = await load("tablet/commit");
const { Database } = await load("tablet/database");
const { enqueue } = await load("tablet/outbox");
const { Pusher } = await load("tablet/push");
const { dropSpares } = await load("tablet/spares");
const { closeStreams, greetStreams, madeThrough } = await load("tablet/streams");

const url = "https://parent";
const dotsOf = (numbers = {}) => Object.entries(numbers).map(([origin, counter]) => ({ origin, counter }));

// The steps give the time and the new streams. No pause is waited out, and nothing is made durable.
let [now, drawn] = [0, ""];
performance.now = () => now;
Date.now = () => 1_800_000_000_000 + now;
crypto.getRandomValues = (bytes) => (bytes.length === 5 ? fromHex(drawn.slice(6)) : bytes);
globalThis.setTimeout = (wake) => queueMicrotask(wake);
const { transaction } = IDBDatabase.prototype;
IDBDatabase.prototype.transaction = function (tables, mode) {
  return transaction.call(this, tables, mode, { durability: "relaxed" });
};

class Player {
  /** The pushes that await their answers, by stream. */
  flights = new Map();
  begun = [];
  abandoned = [];

  constructor(name, tag) {
    this.db = new Database(
      name,
      () => ["k"],
      () => {},
    );
    this.tag = tag;
    this.startPusher();
  }

  startPusher() {
    const push = (_url, request, _slowness, signal) =>
      new Promise((resolve, reject) => {
        const stream = hex(request.subarray(2, 10));
        signal.addEventListener("abort", () => this.abandoned.push(stream));
        this.flights.set(stream, { resolve, reject });
        this.begun.push(hex(request));
      });
    const tabs = { state: {}, announce() {} };
    this.pusher = new Pusher(this.db, { parents: () => [url], push }, tabs, new AbortController().signal);
  }

  /** Waits until every push has either ended or reached the line. */
  async settle() {
    while (this.db.pushes.size > this.flights.size) await this.db.read(() => {});
  }

  async write({ keys, stream }) {
    drawn = stream;
    const intents = keys.map((key) => ({ key, value: utf8("v") }));
    await this.db.write((tx) => enqueue(tx, intents, ""));
  }

  async restart() {
    this.flights.clear();
    this.db.pushes.clear();
    this.startPusher();
    await this.db.write(({ head }) => closeStreams(head));
  }

  async link({ parent, disk }) {
    const hello = { parent, disk, edge: "van", stream_tag: this.tag, members: {}, saved_at: true };
    await this.db.write((tx) => {
      tx.table("meta").put(hello, "hello");
      greetStreams(tx.head, hello, "token", []);
    });
    this.pusher.linked(true);
  }

  commit(step) {
    const receipts = dotsOf(step.receipts).map((label) => ({ ...label, dot: label }));
    const commit = { ...step, receipts, clock: dotsOf(step.clock), position: new Uint8Array([1]), lagMs: 0 };
    const run = { changes: [], commits: [commit], stable: [] };
    return this.db.write((tx) => (step.install ? install(tx, commit, url) : advance(tx, run, url)));
  }

  stable({ receipts }) {
    return this.db.write((tx) => advance(tx, { changes: [], commits: [], stable: dotsOf(receipts) }, url));
  }

  async tick() {
    for (let more = true; more; ) {
      const flying = this.db.pushes.size;
      this.pusher.start(await this.db.read(({ head }) => head));
      more = this.db.pushes.size > flying;
      await this.settle();
    }
  }

  async answer({ stream, pushed, status }) {
    const flight = this.flights.get(stream);
    this.flights.delete(stream);
    if (pushed) flight?.resolve(pushed);
    else flight?.reject(status > 0 ? new DepotError("refused", "it failed", status) : new TypeError("it failed"));
    await this.settle();
  }

  "set aside"() {
    return this.db.write(({ head }) => {
      for (const stream of head.streams.values()) stream.asideThrough = stream.last;
    });
  }

  "drop spares"() {
    return this.db.write(dropSpares);
  }

  async play(step) {
    now = step.ms;
    await this[step.kind](step);
    const kept = await this.db.read(({ head }) => [...head.streams].filter(([, s]) => s.dropped < s.last));
    return {
      streams: Object.fromEntries(kept.map(([id, s]) => [id, [s.dropped, madeThrough(s), s.last]])),
      pushes: this.begun.splice(0),
      abandoned: this.abandoned.splice(0).sort(),
    };
  }
}

export async function replay(name, tag, steps) {
  const [player, outcomes] = [new Player(name, tag), []];
  for (const step of steps) outcomes.push(await player.play(step));
  await player.db.close();
  return outcomes;
}
