// What a bare word, such as a status or a wagon's number, may mean as a query.
import { label, rowsOf } from "./fields.js";
import { ask, describe, isNumber } from "./query.js";

// Finding the kinds of key takes a call for each, so a search looks at no more than this many.
const kindsMax = 24;

// How many documents of each kind are read to learn its fields: at first, and if the word is then found nowhere.
const [quickSample, wideSample] = [20, 500];

// interpret finds where a word occurs: at the start of any kind's keys, or in any index's first field.
// It returns those queries as `hits`, the `searched` fields, and the `others`, which only a scan can search now.
export async function interpret(api, text, signal) {
  const [{ kinds, whole }, { indexes }] = await Promise.all([
    survey(api, quickSample, signal),
    api.call("v1/indexes", { signal }),
  ]);
  const ready = indexes.filter(isReady);
  const stems = [...new Set([...kinds.keys(), ...indexes.map((index) => index.prefix)])].filter(Boolean);
  const byKey = (under) => ({ under, where: [] });
  const candidates = [
    ...spellings(text).flatMap((spelling) => stems.map((stem) => byKey(stem + spelling))),
    ...ready.flatMap((index) => readings(fieldOf(index), text).map((c) => ({ under: index.prefix, where: [c] }))),
    ...[...spellings(text), text.toLowerCase().replace(/\s+/, "/")].map(byKey), // the last is for "Wagon 7"
  ];
  const hits = await matching(api, [...new Map(candidates.map((q) => [describe(q), q])).values()], signal);
  let others = unindexed(kinds, indexes, text);
  if (hits.length === 0 && !others.some((query) => query.likely)) {
    others = unindexed((await survey(api, wideSample, signal)).kinds, indexes, text);
  }
  return { hits, whole, searched: [...new Set(ready.map(fieldOf))], others };
}

const isReady = (index) => index.state === "ready";
const fieldOf = (index) => label(index.fields[0]);

// spellings returns a word as it was typed, and in each usual case.
function spellings(text) {
  const lower = text.toLowerCase();
  return [...new Set([text, lower, text.toUpperCase(), lower.charAt(0).toUpperCase() + lower.slice(1)])];
}

// readings returns the conditions that a word may stand for in one field.
function readings(field, text) {
  const exact = isNumber(text) || text === "true" || text === "false" ? [[field, "is", text]] : [];
  return [...exact, ...["$prefix", "$contains"].flatMap((op) => spellings(text).map((s) => [field, op, s]))];
}

// survey returns some documents of each kind, by the first part of their keys, and whether those are all the kinds.
async function survey(api, limit, signal) {
  const kinds = new Map();
  for (let after = "", calls = 0; calls < kindsMax && kinds.size < kindsMax; calls++) {
    const { items, next } = await api.scan({ docs: true, after, limit, contexts: false }, signal);
    let kind = "";
    for (const item of items) {
      kind = item.key.slice(0, item.key.indexOf("/") + 1);
      if (!kinds.has(kind)) kinds.set(kind, []);
      kinds.get(kind).push(item);
    }
    if (!next) return { kinds, whole: true };
    after = kind && next.startsWith(kind) ? `${kind}\u{10FFFF}` : next;
  }
  return { kinds, whole: false };
}

// unindexed returns a query for each known field that no index is ready for. It is likely if a surveyed document has the word there.
function unindexed(kinds, indexes, text) {
  const queries = new Map();
  const offer = (under, field, operator, seen) => {
    if (indexes.some((index) => isReady(index) && under.startsWith(index.prefix) && fieldOf(index) === field)) return;
    const name = JSON.stringify([under, field]);
    if (!queries.get(name)?.likely)
      queries.set(name, { under, where: [[field, operator, seen ?? text]], likely: Boolean(seen) });
  };
  const [words, usual] = [spellings(text), isNumber(text) ? "is" : "$prefix"];
  const holds = (value) => (word) =>
    usual === "is" ? [word, `"${word}"`].includes(value) : value?.startsWith(`"${word}`);
  const contested = (item) =>
    item.conflicts.flatMap(({ path, values }) => values.map(({ value }) => ({ path, value })));
  for (const index of indexes) offer(index.prefix, fieldOf(index), usual);
  for (const [under, samples] of kinds) {
    for (const { path, value } of samples.flatMap((item) => [...rowsOf(item), ...contested(item)])) {
      const [, set, name] = (value === "true" && path.match(/^(\/.*)\/([^/]*)$/)) || [];
      if (set)
        offer(
          under,
          label(set),
          "$contains",
          words.find((word) => word === name),
        );
      else if (value?.startsWith("["))
        offer(
          under,
          label(path),
          "$contains",
          words.find((word) => JSON.parse(value).includes(word)),
        );
      else offer(under, label(path), usual, words.find(holds(value)));
    }
  }
  const depth = (query) => query.where[0][0].split("/").length;
  return [...queries.values()].sort((a, b) => depth(a) - depth(b));
}

// matching returns the queries that find a document. It asks a few at a time, and passes over what the token may not read.
async function matching(api, queries, signal) {
  const finds = async (query, after) => {
    const { items, next } = await ask(api, query, { limit: 1, fields: [], after }, signal).catch((error) => {
      if (error.code !== "forbidden") throw error;
      return { items: [] };
    });
    return items.length > 0 || (Boolean(next) && finds(query, next));
  };
  const [waiting, found] = [queries.values(), new Set()];
  const work = async () => {
    for (const query of waiting) if (await finds(query)) found.add(query);
  };
  await Promise.all([work(), work(), work()]);
  return queries.filter((query) => found.has(query));
}
