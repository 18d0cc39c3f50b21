// Declares an archive, reads a record's past from it, undoes an edit, and settles conflicts.
import assert from "node:assert/strict";
import { Client } from "depot-ledger";

const [url, token] = process.argv.slice(2);
const client = new Client(url, { token });
const key = "js/wagon 7&+";
const pause = () => new Promise((resolve) => setTimeout(resolve, 5));

await assert.rejects(client.getDocAt(key, new Date()), { code: "not_archived" });
assert.equal((await client.setArchives({ members: ["leeds"], prefixes: ["js/"], keep: "7d" })).keep, "7d");
while ((await client.archives()).archives[0].state !== "keeping") await pause();
await pause();
const { context } = await client.patch(key, { tread: 31 });
await client.put(key, "photo");
await pause();
const then = new Date();
await pause();
await client.patch(key, { tread: 30 }, context);

const changes = [];
for await (const page of client.history({ key, diffs: true, pageSize: 1 })) {
  assert.deepEqual([page.archive, page.gaps], ["leeds", []]);
  changes.push(...page.changes);
}
assert.deepEqual(changes.map((change) => change.op), ["patch", "patch", "put"]);
assert.deepEqual(changes[0].diff, [{ path: "/tread", before: [31], after: [30] }]);
assert.deepEqual(changes[0].replaces, [changes[1].dot]);
const past = await client.getDocAt(key, then);
assert.deepEqual([past.doc, past.context, past.gaps], [{ tread: 31 }, undefined, []]);
assert.equal((await client.getAt(key, then)).siblings[0].text, "photo");
assert.equal((await client.getDocAt("js/none", then)).doc, null);
await assert.rejects(client.getDocAt(key, "2020-01-01T00:00:00+01:00"), { code: "history_gone" });
await assert.rejects(client.history({ key: undefined }).next(), { code: "bad_key" });

const chosen = { author: changes[0].author, prefix: "js/", since: then };
for (const apply of [false, true]) {
  const pages = [];
  for await (const page of client.undo({ ...chosen, apply, pageSize: 1 })) pages.push(page);
  const diff = [{ path: "/tread", before: [30], after: [31] }];
  assert.deepEqual(pages.flatMap((page) => page.ops), [{ op: "patch", key, diff }]);
  assert.deepEqual([pages[0].applied, pages[0].edits, pages[0].left], [apply, 1, []]);
  assert.deepEqual((await client.getDoc(key)).doc, { tread: apply ? 31 : 30 });
}
await assert.rejects(client.undo({ ...chosen, prefix: undefined }).next(), { code: "bad_request" });
await assert.rejects(client.undo({ ...chosen, dryRun: false }).next(), TypeError);

await client.patch(key, { tread: 29 }, context);
await client.put(key, "other");
const decisions = [];
for await (const page of client.resolve({ prefix: "js/", prefer: "least", apply: true })) {
  decisions.push(...page.decisions);
}
assert.deepEqual(decisions.map((d) => [d.path, d.kept?.value]), [["/tread", 29], [undefined, undefined]]);
assert.deepEqual((await client.getDoc(key)).doc, { tread: 29 });
await client.deleteArchives();
assert.deepEqual((await client.archives()).members, []);
