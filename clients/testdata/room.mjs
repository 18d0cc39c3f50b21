// A browser's watch is asked for its connection in the middle of an event, and then between two.
import assert from "node:assert/strict";
import { setImmediate as settle } from "node:timers/promises";
import { Client } from "depot-ledger";

let channel, connected;
globalThis.document = {};
globalThis.BroadcastChannel = class {
  set onmessage(hear) {
    channel = hear;
  }
  postMessage() {}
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
process.exit();
