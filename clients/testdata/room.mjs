// A browser's watch is asked for its connection in the middle of an event, and then between two.
import assert from "node:assert/strict";
import { setImmediate as settle } from "node:timers/promises";
import { Client } from "depot-ledger";

let channel, connected, posted;
globalThis.document = {};
globalThis.BroadcastChannel = class {
  set onmessage(hear) {
    channel = hear;
  }
  postMessage(message) {
    posted = message;
  }
  close() {}
};

async function fetch(_, { signal }) {
  const start = (stream) => {
    signal.addEventListener("abort", () => stream.error(signal.reason));
    connected({ signal, send: (text) => settle(stream.enqueue(new TextEncoder().encode(text))) });
  };
  return new Response(new ReadableStream({ start }), { headers: { "Depot-Session": "AAAA" } });
}

const connection = () => new Promise((resolve) => (connected = resolve));

function fourOthersAnswer(call) {
  for (let i = 0; i < 4; i++) channel({ data: { holding: call } });
}

const watch = new Client("http://depot", { token: "t", fetch }).watch();
const [opening, event] = [connection(), watch.next()];
let line = await opening;
for (const [call, piece] of ["event: re", "set\n", "id: AAAA\ndata: {}\n"].entries()) {
  await line.send(piece);
  fourOthersAnswer(call);
  assert.equal(line.signal.aborted, false, `it hung up after ${JSON.stringify(piece)}`);
}
await line.send("\nevent: cha");
assert.equal((await event).value.kind, "reset");
assert.equal(line.signal.aborted, true, "it went on to the next event");

void watch.next();
line = await connection();
await line.send(": keep-alive\n\n");
fourOthersAnswer(3);
assert.equal(line.signal.aborted, true, "an idle watch kept its connection");
line = await connection();
await line.send(": keep-alive\n\n");

// It resumes at position 5, and a batch brings it to 7.
const id = (position, owed = "") => Buffer.from([...Array(16).fill(0), position, ...Array(10).fill(1)]).toString("base64url") + owed;
const change = (id) => `event: change\nid: ${id}\ndata: {"key":"k","context":"c","siblings":[]}\n\n`;
const resumed = new Client("http://depot", { token: "t", fetch }).watch({ after: id(5) });
const [resuming, first] = [connection(), resumed.next()];
line = await resuming;
await line.send(change(id(7, "~2")));
await first;
fourOthersAnswer(4);
assert.equal(line.signal.aborted, false, "it hung up in the middle of a batch");
const last = resumed.next();
await line.send(change(id(7)));
await last;
assert.equal(line.signal.aborted, true, "it kept its connection after the batch");

channel = undefined;
void new Client("http://depot", { token: "t", fetch }).changes("now", { waitMs: 60_000 });
await settle();
channel({ data: { waiting: 5 } });
assert.deepEqual(posted, { holding: 5 }, "a long poll did not say that it holds a connection");
process.exit();
