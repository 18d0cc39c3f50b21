// What the demo's tour says of the user's edits. It is worked out from the document, so it cannot claim what did not happen.
import { html, Problem, usePoll } from "./ui.js";
import { valuesByPath } from "./edits.js";
import { isInteger, label } from "./fields.js";

export const tourKey = "wagon/7"; // demo.SampleKey
const rereadEveryMs = 500;

// editsOf returns what a save at a depot has just done to each field of item.
export function editsOf(depot, item, changes) {
  const before = valuesByPath(item), at = Date.now();
  return changes.map(({ path, value, amount }) => ({ depot, path, value, amount, at, before: before.get(path)?.[0] }));
}

// useOutcome returns a line for each field that was edited, and whether the tour has ended. It reads only while active.
export function useOutcome(api, edits, active) {
  const { value: item, error } = usePoll(async (signal) => active && api.getDocument(tourKey, signal), rereadEveryMs, [active]);
  if (!active || !item) return { error, lines: [] };
  const held = valuesByPath(item), writes = [...item.sources ?? [], ...item.conflicts.flatMap(({ path, values }) => values.map((v) => ({ ...v, path })))];
  const lines = [...new Set(edits.map((edit) => edit.path))].map((path) => {
    const own = edits.filter((edit) => edit.path === path);
    // The demo's depots share the browser's clock.
    const later = writes.find((write) => write.path === path && own.every((edit) => Date.parse(write.time) > edit.at));
    return { path, ...judge(own, held.get(path) ?? [], later) };
  });
  const waiting = lines.some((line) => line.waiting), contested = !waiting && item.conflicts.length > 0;
  return { lines, contested, ended: !waiting && !contested };
}

export const Outcome = ({ lines, error }) => html`
  <${Problem} error=${error} />
  <ul class="outcome">${lines.map(({ path, tone, text }) => html`<li class="notice ${tone}"><b>${label(path)}</b>: ${text}</li>`)}</ul>`;

// judge compares the edits of one field with the values that it has. later is a write that followed them all, if any did.
function judge(edits, values, later) {
  const now = values.join(" and ") || "absent";
  const names = (some) => some.map((edit) => `${edit.depot}'s`).join(" and ");
  const isKept = ({ value }) => (value === "null" ? values.length === 0 : values.includes(value));
  const disagreed = new Set(edits.map((edit) => edit.value)).size > 1;
  if (later && disagreed && values.length === 1 && edits.some(isKept)) {
    return { tone: "good", text: `the crews disagreed, and ${now} was then chosen at ${later.member}. That resolves the conflict.` };
  }
  if (later) return { tone: "info", text: `it was changed again afterwards, at ${later.member}, and is ${now}.` };
  if (values.length === 0 && edits.every((edit) => edit.before !== undefined && edit.value !== "null")) {
    return { tone: "info", text: "it was removed afterwards." };
  }
  if (edits.every((edit) => edit.amount !== undefined)) {
    const sum = edits.reduce((sum, edit) => sum + BigInt(edit.amount), BigInt(edits[0].before));
    const story = `it was ${edits[0].before}, ${edits.map((edit) => `${edit.depot} added ${edit.amount}`).join(", ")}, and it is ${now}`;
    return now === String(sum) ? { tone: "good", text: `${story}.` } : { tone: "warning", waiting: true, text: `${story} so far.` };
  }
  // A value outlives a concurrent removal, and an increment counts on top of a concurrent number.
  const sets = edits.filter((edit) => edit.amount === undefined && edit.value !== "null");
  if (disagreed && sets.length < edits.length) return { tone: "info", text: `${names(edits)} changes merge, and it is ${now}.` };
  const missing = edits.filter((edit) => !isKept(edit));
  if (missing.length > 0) return { tone: "warning", waiting: true, text: `${names(missing)} change has yet to arrive here.` };
  if (values.length > 1) return { tone: "info", text: `${now} are ${values.length > 2 ? "all" : "both"} kept, and none wins. Choose one, and save.` };
  if (edits.length > 1 && isInteger(now)) {
    return { tone: "info", text: `both crews typed ${now}, so it is ${now}. A typed number replaces the count. To have both crews' counted, use “Add to”.` };
  }
  return { tone: "good", text: `${names(edits)} change is kept: it is ${now}.` };
}
