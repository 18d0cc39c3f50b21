// Signs a document, amends it, and reads back what was signed.
import assert from "node:assert/strict";
import { Client } from "depot-ledger";

const [url, token] = process.argv.slice(2);
const client = new Client(url, { token });
const key = "js/order 2&+";

await client.patch(key, { tread: 31 });
await assert.rejects(client.seal(key, undefined, {}), { code: "context_required" });
const signed = await client.seal(key, undefined, { ifMatch: (await client.getDoc(key)).etag });
const read = await client.getDoc(key);
assert.deepEqual([read.sealed, read.amended], [true, undefined]);
await assert.rejects(client.patch(key, { tread: 22 }, signed.context), { code: "sealed" });
await assert.rejects(client.deleteDoc(key, signed.context), { code: "sealed" });
const amended = await client.seal(key, { tread: 30 }, { ifMatch: read.etag });
assert.deepEqual(
  (await client.seals(key)).map(({ doc, member, in_force, differs }) => [doc, member, in_force, differs]),
  [[{ tread: 31 }, "york", false, ["/tread"]], [{ tread: 30 }, "york", true, []]],
);
await client.deleteSealed(key, amended.context);
await client.deleteSealed("js/cert", (await client.seal("js/cert", { mm: 31 }, { ifAbsent: true })).context);
const listed = [];
for await (const item of client.scanSeals({ prefix: "js/", pageSize: 1 })) listed.push([item.key, item.seals.length]);
assert.deepEqual(listed, [["js/cert", 1], [key, 2]]);
