// Replays the histories that tablet_vectors_test.go has generated, through the built package's own modules.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";

const load = (name) => import(`./node_modules/depot-ledger/dist/tablet/${name}.js`);
const { hex, utf8 } = await load("codec");
const { contextOf, encodeContext } = await load("context");
const { layOver } = await load("effect");
const { parsePatch, shrink } = await load("fields");
const { FrameDecoder } = await load("frames");
const { judge } = await load("judge");
const { Merged } = await load("merge");
const { apply, isDoc, nothing, originalOf, spell } = await load("record");
const { encodePush, hashRecord } = await load("requests");
const { etagOf } = await load("show");
const { closeClaimed } = await load("streams");

const { Histories, Patches } = JSON.parse(readFileSync("vectors.json", "utf8"));
const now = { store: "0123456789abcdef", sequence: 1 };
const reached = new Set();

function write(record, { Key: key, Text, Stream, Number: counter, Time: time, Blind, Refusal, Push }) {
  const value = Text === "" ? undefined : isDoc(key) ? Text : utf8(Text);
  const intent = { key, value, context: Blind ? undefined : encodeContext(contextOf(record), key, now) };
  const signature = { label: { origin: Stream, counter }, time, author: "j.patel", edge: "van" };
  if (Refusal) {
    reached.add(Refusal);
    assert.throws(() => judge(intent, record, signature, now), { code: Refusal });
    return record;
  }
  const verdict = judge(intent, record, signature, now);
  const operations = [{ ...signature, after: [signature.label], writes: [verdict.write] }];
  const push = encodePush({ home: 300, disk: 9, clock: new Map([[Stream, 2 ** 40]]), operations, unblock: false });
  assert.equal(hex(push), hex(Buffer.from(Push, "base64")));
  if (verdict.write.thins.length > 0) reached.add("thins");
  for (const [what, list] of Object.entries(verdict.write.ancestry)) if (list.length > 0) reached.add(what);
  return verdict.after;
}

function check(key, record, { Hash, Doc, Conflicts }) {
  assert.equal(hex(hashRecord(key, record)), Hash);
  if (!isDoc(key)) return;
  const { exists, root } = new Merged(record);
  assert.equal(exists ? root.json() : "", Doc);
  const conflicts = root
    .conflicts()
    .flatMap(({ path, values }) => values.map(({ text, from }) => `${path} ${text} ${spell(from.dot)}`));
  assert.deepEqual(conflicts, Conflicts ?? []);
  // Only long patches are shrunk.
  const versions = record.versions.map((v) => shrink({ ...v, value: v.value.padEnd(1024) }));
  const live = ({ parts }) =>
    [...parts.values()].flat().map(({ dead, path, kind, text }) => dead || [path, kind, text]);
  assert.deepEqual(live(new Merged({ ...record, versions })), live(new Merged(record)));
  for (const [what, list] of Object.entries({ ...record, conflicts })) if (list.length > 0) reached.add(what);
}

for (const [seed, history] of Histories.entries()) {
  const decoder = new FrameDecoder();
  let [key, record] = ["", nothing];
  for (const [i, step] of history.entries()) {
    try {
      if (step.Write) [key, record] = [step.Write.Key, write(record, step.Write)];
      // An answer may be cut into chunks anywhere.
      const [bytes, size] = [Buffer.from(step.Frames ?? "", "base64"), 1 + (seed % 50) ** 2];
      for (let at = 0; at < bytes.length; at += size) {
        for (const change of decoder.take(bytes.subarray(at, at + size)).flatMap((frame) => frame.changes)) {
          [key, record] = [change.key, apply(record, change)];
        }
      }
      check(key, record, step);
    } catch (cause) {
      throw new Error(`step ${i} of history ${seed}: ${JSON.stringify(step)}`, { cause });
    }
  }
}
const refusals = ["bad_request", "context_required", "not_a_counter", "not_comparable"];
const lists = ["bans", "conflicts", "hearsay", "known", "offsets", "sums", "thins", "versions"];
assert.deepEqual(reached, new Set([...refusals, ...lists]));

// A home would make these wait for good.
const [key, dot] = ["\x01stock", { origin: "f000000000000001", counter: 2 }];
const signature = { label: { origin: "f000000000000002", counter: 1 }, time: 0, author: "" };
const sum = (path) => ({ path, dot, amount: 1n, time: 0, author: "" });
const full = Array.from({ length: 8000 }, (_, i) => sum(`/${i}`.padEnd(1000, "x")));
const increment = { key, value: '{"n":{"$inc":1}}' };
assert.throws(() => judge(increment, { ...nothing, sums: full, offsets: full }, signature, now), { code: "too_large" });
const otherLife = encodeContext(contextOf({ ...nothing, sums: [sum("/n")] }), key, now);
assert.deepEqual(judge({ key, context: otherLife }, nothing, signature, now).write.offsets, []);

// Pending writes add up over a view that has lost some or all of their stream's earlier increments.
const history = [];
for (const value of ["1", "10", "100", "1000"].map((n) => `{"n":{"$inc":${n}}}`).concat('{"n":50000}')) {
  const by = { ...signature, label: { ...signature.label, counter: history.length + 1 } };
  const context = history.length === 4 ? encodeContext(contextOf(history[2].after), key, now) : undefined;
  history.push({ by, ...judge({ key, value, context }, history.at(-1)?.after ?? nothing, by, now) });
}
const shown = (view, through) =>
  new Merged(history.slice(2, through).reduce((record, { write, by }) => layOver(record, write, by), view)).root.json();
assert.equal(shown(nothing, 4), '{"n":1100}');
for (const view of [nothing, history[0].after]) assert.equal(shown(view, 5), '{"n":51000}');

// A write replaces what the outbox has replaced before it, but no unseen sibling, if the write in between is set aside.
const puts = [];
for (const [value, answered] of [["unseen"], ["first"], ["aside", 1], ["last", 2]]) {
  const by = { ...signature, label: { ...signature.label, counter: puts.length + 1 } };
  const intent = { key: "k", value: utf8(value), context: answered && encodeContext(puts[answered].answer, "k", now) };
  const pending = [{ origin: by.label.origin, after: 0, through: by.label.counter }];
  puts.push({ by, ...judge(intent, puts.at(-1)?.after ?? nothing, by, now, pending) });
}
const left = [0, 1, 3].reduce((record, i) => layOver(record, puts[i].write, puts[i].by), nothing);
assert.deepEqual(
  left.versions.map(({ dot }) => dot.counter),
  [1, 4],
);

// Nor does it replace what an unseen sibling had replaced, if that is set aside.
const crews = [];
for (const answered of [undefined, undefined, 0, 1, 3]) {
  const by = { ...signature, label: { ...signature.label, counter: crews.length + 1 } };
  const intent = {
    key: "k",
    value: utf8(""),
    context: crews[answered] && encodeContext(crews[answered].answer, "k", now),
  };
  const pending = [{ origin: by.label.origin, after: 0, through: by.label.counter }];
  crews.push({ by, ...judge(intent, crews.at(-1)?.after ?? nothing, by, now, pending) });
}
const kept = [0, 1, 3, 4].reduce((record, i) => layOver(record, crews[i].write, crews[i].by), nothing);
assert.deepEqual(
  kept.versions.map(({ dot }) => dot.counter),
  [1, 5],
);

// A delete replaces the tablet's own value that it had seen, though an edit that may yet be lost has removed that.
const [first, second] = puts;
const deletion = judge({ key: "k", context: encodeContext(first.answer, "k", now) }, nothing, second.by, now);
assert.deepEqual(layOver(first.after, deletion.write, second.by).versions, []);
assert.equal(deletion.answer.ancestry.known.length, 1);

// A matching tag stands in for a context that has seen nothing, and for no other.
const tagged = (context) => ({ key: "k", ifMatch: etagOf(first.after), context: encodeContext(context, "k", now) });
assert.equal(judge(tagged(contextOf(nothing)), first.after, second.by, now).after.versions.length, 0);
const other = judge({ key: "k", value: utf8("") }, nothing, second.by, now);
const { answer } = judge({ key: "k", context: encodeContext(other.answer, "k", now) }, other.after, puts[2].by, now);
assert.equal(judge(tagged(answer), first.after, puts[3].by, now).after.versions.length, 1);

// The ban of a first making chooses the write while it is pending too.
const ban = { path: "", inside: true, ranges: [], deadlines: [], firsts: [{ label: first.by.label, dot }] };
assert.deepEqual(layOver({ ...nothing, bans: [ban] }, first.write, first.by).versions, []);

// A stream takes no more once a ban or an offset names a label that it has yet to use.
for (const counter of [2, 3]) {
  const bans = [{ ranges: [{ origin: dot.origin, after: 0, through: counter }] }];
  for (const claim of [{ bans }, { offsets: [{ dot: { ...dot, counter } }] }]) {
    const stream = { open: true, last: 2 };
    closeClaimed({ streams: new Map([[dot.origin, stream]]) }, { ...nothing, ...claim });
    assert.equal(stream.open, counter === 2);
  }
}

// Of the values that beat a $max it leaves all the members', and the best two of each stream.
const [member, van, own] = ["0000010000000001", "e000000000000001", signature.label.origin];
const rivals = [member, member, member, van, own, van, van, own, own].map((origin, i) => {
  const dot = { origin, counter: i + 1 };
  return { dot, label: origin === member ? undefined : dot, time: 0, author: "", value: `{"km":{"$max":${9 - i}}}` };
});
const least = { key, value: '{"km":{"$max":0}}' };
const tenth = { ...signature, label: { origin: own, counter: 10 } };
const { thins } = judge(least, { ...nothing, versions: rivals }, tenth, now).write;
assert.deepEqual(
  thins.map(({ dot }) => dot.counter),
  [7, 9],
);

for (const [patch, code] of Object.entries(Patches)) {
  if (code) assert.throws(() => parsePatch(patch), { code }, patch.slice(0, 100));
  else parsePatch(patch);
}

for (const [lost, label] of JSON.parse(readFileSync("vectors.json", "utf8")).Copies) {
  const [origin, counter] = label.split("-");
  const original = originalOf({ origin, counter: Number(counter) });
  assert.equal(`${original.origin}-${original.counter}`, lost);
}
