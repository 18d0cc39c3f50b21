// Gives a batch values that are not bytes, and reads a number from the feed that JavaScript rounds.
import assert from "node:assert/strict";
import { Client } from "depot-ledger";

const answer = '{"results":[{}],"changes":[{"value":{"serial":9007199254740993}},{"value":{"serial":1}}]}';
const client = new Client("http://depot", { token: "t", fetch: async () => new Response(answer) });

for (const value of [new ArrayBuffer(2), new Uint16Array([256]), { a: 1 }]) {
  await assert.rejects(client.batch([{ op: "put", key: "k", value }]), TypeError);
}
await client.batch([{ op: "put", key: "k", value: Buffer.from("x") }]);
assert.deepEqual((await client.changes()).changes.map((change) => change.rounded), [true, false]);
