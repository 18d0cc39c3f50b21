// What the demo's tour says of the user's edits. It is worked out from the document, so it cannot claim what did not happen.
import { html, Problem, usePoll } from "./ui.js";
import { label, rowsOf } from "./fields.js";

export const tourKey = "wagon/7"; // demo.SampleKey
const rereadEveryMs = 500;

// editsOf returns what a save at a depot did to each field of item.
export function editsOf(depot, item, changes) {
  const before = new Map(rowsOf(item).map((row) => [row.path, row.value]));
  return changes.map(({ path, value, amount }) => ({ depot, path, value, amount, before: before.get(path) }));
}

export function Outcome({ api, edits }) {
  const { value: item, error } = usePoll((signal) => api.getDocument(tourKey, signal), rereadEveryMs);
  if (!item) return html`<${Problem} error=${error} />`;
  const held = new Map(rowsOf(item).map((row) => [row.path, [row.value]]));
  for (const { path, values } of item.conflicts) held.set(path, values.map((v) => v.value));
  return html`<ul class="outcome">${[...new Set(edits.map((edit) => edit.path))].map((path) => {
    const { tone, text } = judge(edits.filter((edit) => edit.path === path), held.get(path) ?? []);
    return html`<li class="notice ${tone}"><b>${label(path)}</b>: ${text}</li>`;
  })}</ul>`;
}

// judge compares the edits of one field with the values that it has.
function judge(edits, values) {
  const now = values.join(" and ") || "absent";
  if (edits.every((edit) => edit.amount !== undefined)) {
    const sum = edits.reduce((sum, edit) => sum + BigInt(edit.amount), BigInt(edits[0].before));
    const story = `it was ${edits[0].before}, ${edits.map((edit) => `${edit.depot} added ${edit.amount}`).join(", ")}, and it is ${now}.`;
    return { tone: now === String(sum) ? "good" : "warning", text: story };
  }
  const isKept = ({ value }) => (value === "null" ? values.length === 0 : values.includes(value));
  const names = (some) => some.map((edit) => `${edit.depot}'s`).join(" and ");
  const kept = edits.filter(isKept), others = edits.filter((edit) => !isKept(edit));
  if (others.length > 0) return { tone: "warning", text: `it is ${now}, and not ${names(others)} value as it was saved.` };
  if (values.length > 1) return { tone: "info", text: `${now} are ${values.length > 2 ? "all" : "both"} kept, and none wins. Choose one, and save.` };
  return { tone: "good", text: `${names(kept)} change is kept: it is ${now}.` };
}
