// Scans and watches, each bounded so that a console costs a busy node little.
import { sleep, useMemo, useRef, useState, useTask } from "./ui.js";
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

export const isConflicted = (item) => item.siblings?.length > 1 || item.conflicts?.length > 0 || item.missing?.length > 0 || item.amended === true;

// usePage gathers one page of keys, from as many of the node's answers as that takes.
// It gathers the page again when `asked` changes, and when `tick` does unless the search was a long one.
// The old page is shown meanwhile. A gathering is never cut short by the next, so a slow depot's list still ends.
export function usePage(api, query, asked, tick) {
  const blank = { items: [], answers: 0, asked, tick };
  const [page, setPage] = useState(blank);
  const [persistent, setPersistent] = useState(false);
  const isDone = ({ error, answers, next, items }) =>
    Boolean(error) || (answers > 0 && (!next || items.length >= pageItems || (!query.conflicts && items.length > 0)));
  const done = isDone(page), looking = !done && (persistent || page.answers < answersUnasked);
  const stale = !looking && (page.asked !== asked || (done && page.answers <= answersUnasked && page.tick !== tick));
  const extend = async (from, signal) => {
    if (from.answers > 0) await sleep(scanRestMs);
    const rest = { ...query, after: from.next ?? query.after, limit: pageItems - from.items.length };
    const { items = [], next, error } = await api.scan(rest, signal).catch((error) => ({ error }));
    return { ...from, items: [...from.items, ...items], next, error, answers: from.answers + 1 };
  };
  useTask(async (signal) => {
    if (!looking && !stale) return;
    let fresh = await extend(stale ? blank : page, signal);
    while (stale && !isDone(fresh) && fresh.answers < answersUnasked) fresh = await extend(fresh, signal);
    if (!signal.aborted) setPage(stale && fresh.error ? { ...fresh, items: page.items, next: page.next } : fresh);
  }, [page, looking, stale]);
  return { ...page, looking, unfinished: !done && !looking, setPersistent };
}

// useChanges returns the keys that changed last, the newest first, while `live` is set.
// `conflictEvents` counts the changes that have brought a conflict, or may have ended one that isListed.
export function useChanges(api, { prefix, docs }, live, isListed) {
  const [shown, setShown] = useState(unwatched);
  const listed = useRef();
  listed.current = isListed;
  const latest = useMemo(() => new Map(), [live]);
  useTask(async (signal) => {
    if (!live) return setShown(unwatched);
    const state = { conflictEvents: shown.conflictEvents };
    const keep = (data) => {
      const item = docs ? readDocument(data) : JSON.parse(data);
      if (isConflicted(item) || listed.current(item.key)) state.conflictEvents++;
      latest.delete(item.key);
      latest.set(item.key, item);
      if (latest.size > pageItems) latest.delete(latest.keys().next().value);
    };
    const drawing = setInterval(() => setShown({ ...state, items: [...latest.values()].reverse() }), drawEveryMs);
    signal.addEventListener("abort", () => clearInterval(drawing));
    while (!signal.aborted) {
      await follow(api.watch(prefix, docs, signal), state, keep).catch((error) => (state.error = error));
      await sleep(watchRestMs);
    }
  }, [live]);
  return shown;
}

const unwatched = { items: [], conflictEvents: 0 };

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
