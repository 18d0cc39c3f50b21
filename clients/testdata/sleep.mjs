// Loses the answer to a write, and sleeps for twenty minutes while the next attempt is connecting. Timers stand still meanwhile.
import { Client } from "depot-ledger";

const now = Date.now;
let attempts = 0;

async function fetch(_, { signal }) {
  if (++attempts === 1) throw new Error("the answer was lost");
  Date.now = () => now() + 1_200_000;
  await new Promise((wake) => setTimeout(wake, 500));
  signal.throwIfAborted();
  console.error("the write was sent again after the replica had forgotten it");
  process.exit(1);
}

const client = new Client("http://depot", { token: "t", timeoutMs: 3_600_000, fetch });
await client.patch("k", { n: { $inc: 1 } }).catch((error) => {
  if (error.code !== "outcome_unknown") throw error;
});
