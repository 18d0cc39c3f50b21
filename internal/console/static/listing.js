// Scans and watches, each bounded so that a console costs a busy node little.
import { sleep, useRef, useState, useTask } from "./ui.js";
import { readDocument } from "./fields.js";

const pageItems = 50;
// An answer may end before it has found a page of conflicts. The search goes past a few only when asked, and gently.
const answersUnasked = 4;
const scanRestMs = 250;

// A watch that goes over either budget in one second is closed for a while.
const changesPerSecondMax = 200;
const bytesPerSecondMax = 1 << 20;
const watchRestMs = 5000;
const drawEveryMs = 500;

export const isConflicted = (item) => item.siblings?.length > 1 || item.conflicts?.length > 0;

// usePage gathers one page of keys, from as many of the node's answers as that takes.
export function usePage(api, query) {
  const [page, setPage] = useState({ items: [], answers: 0 });
  const [persistent, setPersistent] = useState(false);
  const done = page.error || (page.answers > 0 && (!page.next || page.items.length >= pageItems || !query.conflicts && page.items.length > 0));
  const looking = !done && (persistent || page.answers < answersUnasked);
  useTask(async (signal) => {
    if (!looking) return;
    if (page.answers > 0) await sleep(scanRestMs);
    const rest = { ...query, after: page.next ?? query.after, limit: pageItems - page.items.length };
    const { items = [], next, error } = await api.scan(rest, signal).catch((error) => ({ error }));
    if (!signal.aborted) setPage({ items: [...page.items, ...items], next, error, answers: page.answers + 1 });
  }, [page, looking]);
  return { ...page, looking, unfinished: !done && !looking, setPersistent };
}

// useChanges returns the keys that changed last, the newest first.
export function useChanges(api, { prefix, docs, conflicts }) {
  const latest = useRef(new Map()).current;
  const [shown, setShown] = useState({ items: [] });
  const keep = (data) => {
    const item = docs ? readDocument(data) : JSON.parse(data);
    latest.delete(item.key);
    if (!conflicts || isConflicted(item)) latest.set(item.key, item);
    if (latest.size > pageItems) latest.delete(latest.keys().next().value);
  };
  useTask(async (signal) => {
    const state = {};
    const drawing = setInterval(() => setShown({ ...state, items: [...latest.values()].reverse() }), drawEveryMs);
    signal.addEventListener("abort", () => clearInterval(drawing));
    while (!signal.aborted) {
      await follow(api.watch(prefix, docs, signal), state, keep).catch((error) => (state.error = error));
      await sleep(watchRestMs);
    }
  }, []);
  return shown;
}

// follow reads one watch until it ends or goes over budget.
async function follow(events, state, keep) {
  let second = { start: -Infinity };
  for await (const { name, data } of events) {
    if (performance.now() - second.start > 1000) second = { start: performance.now(), changes: 0, bytes: 0 };
    if (name === "ready") Object.assign(state, { ready: true, error: null });
    if (name === "change") keep(data);
    second.changes++;
    second.bytes += data.length;
    if (name === "reset" || second.changes > changesPerSecondMax || second.bytes > bytesPerSecondMax) {
      state.sampled = true;
      return;
    }
  }
  throw new Error("The depot ended the watch. Trying again; changes meanwhile will not be listed.");
}
