// Sleeps for twenty minutes while an attempt that may repeat a write is connecting. Timers stand still meanwhile.
import { Client } from "depot-ledger";

const now = Date.now;

// The attempts before that one fail as given.
async function sleepAfter(what, ...failures) {
  Date.now = now;
  async function fetch(_, { method, signal }) {
    if (method === "GET") return Response.json({}, { headers: { "Depot-Session": "s" } });
    if (failures.length > 0) return failures.shift()();
    Date.now = () => now() + 1_200_000;
    await new Promise((wake) => setTimeout(wake, 500));
    signal.throwIfAborted();
    console.error(`${what}, the write was sent again after the replica had forgotten it`);
    process.exitCode = 1;
    return Response.json({});
  }
  const client = new Client("http://depot", { token: "t", timeoutMs: 3_600_000, fetch });
  await client.patch("k", { n: { $inc: 1 } }).catch((error) => {
    if (error.code !== "outcome_unknown") throw error;
  });
}

await sleepAfter("when an answer had been lost", () => Promise.reject(new Error("the answer was lost")));
await sleepAfter("when a proxy's repeat had been refused", () => Response.json({ code: "overloaded", in_doubt: true }, { status: 503 }));
globalThis.document = {};
await sleepAfter("when the browser itself repeated the first attempt");
