// What to say of a write that was made. An edit that the user had not seen survives the write,
// so that is worked out from the record as it was read afterwards.
import { valuesByPath } from "./edits.js";
import { inside, label } from "./fields.js";

const saved = "Saved on this depot's disk.";
const good = (text) => ({ tone: "good", text });
const warning = (text) => ({ tone: "warning", text });

export const exists = (item) => (item.siblings ? item.siblings.length > 0 : item.doc !== null);

// verdict returns {tone, text}. value is null for a delete, and item is undefined until it has been read again.
// base is the read that the write was made from.
export function verdict({ value, base }, item) {
  if (value) return item ? verdictOfSave(value, base, item) : good(saved);
  if (!item) return { tone: "info", text: "The delete is on this depot's disk. Looking for what is left…" };
  if (!exists(item)) return good("Deleted.");
  return warning("This record still exists. What you saw was removed, but another edit wrote what is shown here.");
}

function verdictOfSave({ changes }, base, item) {
  if (item.siblings?.length > 1) return warning(`${saved} Another edit gave it a different value, and both are kept.`);
  if (item.siblings) return good(saved);
  const fields = valuesByPath(item);
  const remains = (path) => fields.has(path) || [...fields.keys()].some((other) => inside(other, path));
  const names = (some) => some.map(({ path }) => label(path)).join(", ");
  const surviving = names(changes.filter(({ path, value }) => value === "null" && remains(path)));
  const contested = names(changes.filter(({ path }) => fields.get(path)?.length > 1));
  const isChanged = (other) => changes.some(({ path }) => path === other || inside(other, path) || inside(path, other));
  const rest = [...valuesByPath(base).keys()].filter((path) => !isChanged(path));
  const remarks = [
    rest.length > 0 && !rest.some(remains) && "Another edit has removed the rest of the record.",
    surviving && `But ${surviving} is still there, since another edit wrote to it.`,
    contested && `Another edit gave ${contested} a different value, and both are kept.`,
  ].filter(Boolean);
  return remarks.length > 0 ? warning([saved, ...remarks].join(" ")) : good(saved);
}
