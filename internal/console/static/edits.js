// What the edits in a document's form mean, and how they carry over to a newer read.
//
// The form is {edits, added}. An added field is {name, typed}, and has `set` if it is a new element of that one.
// An edit is {path, as, typed}, where `as` is:
//   - "text" or "json", for a field that holds a string or anything else;
//   - "either", where there is no one value to go by;
//   - "amount", for an increment;
//   - "choice", where typed is one value of a conflict; or
//   - "removal".
import { inside, isInteger, label, namesOf, patchOf, pathOfLabel, pointer, rowsOf } from "./fields.js";
import { compact, fields, isJSON, looksLikeJSON, syntaxError } from "./json.js";

export const emptyForm = { edits: [], added: [] };
export const formOrNull = (form) => (form.edits.length + form.added.length > 0 ? form : null);
export const editOfAdded = ({ name, typed, set }) => ({
  path: set ? set + pointer([name.trim()]) : pathOfLabel(name),
  as: "either",
  typed,
});

// changeOf returns what a save would send for an edit: {path, value} or {path, amount}. Or it returns {path, problem}.
export const changeOf = ({ path, as, typed }) => ({ path, ...meanings[as](typed, label(path) || "The new field") });

const meanings = {
  text: (typed) => ({ value: JSON.stringify(typed) }),
  json: asJSON,
  either: (typed, name) => (isJSON(typed) || looksLikeJSON(typed) ? asJSON(typed, name) : meanings.text(typed)),
  amount: (typed, name) =>
    /^\s*[-+]?\d+\s*$/.test(typed)
      ? { amount: String(BigInt(typed)) }
      : { problem: `Add a whole number to ${name}, such as 1 or -4.` },
  // An empty object replaces the field's other values, and leaves alone the fields that are inside it.
  choice: (typed) => ({ value: typed.startsWith("{") ? "{}" : typed }),
  removal: () => ({ value: "null" }),
};

function asJSON(typed, name) {
  if (isJSON(typed)) {
    const problem = misreading(compact(typed), name);
    return problem ? { problem } : { value: compact(typed) };
  }
  if (looksLikeJSON(typed)) return { problem: `${name} is broken JSON. ${syntaxError(typed)}.` };
  return { problem: `${name} must be JSON. Text goes in "quotes".` };
}

// A depot refuses anything deeper, so there is no need to look.
const nestingMax = 32;

// misreading says why a patch would not store a value as it was typed, if it would not.
function misreading(value, name, depth = 0) {
  if (value === "null") return `A field cannot hold null: that would remove ${name}. To remove a field, use Remove.`;
  if (!value.startsWith("{") || depth > nestingMax) return undefined;
  const members = fields(value);
  if (!members) return `${name} has the same name twice.`;
  for (const [inner, text] of members) {
    const problem = inner.startsWith("$") ? reservedName : misreading(text, `${name}/${inner}`, depth + 1);
    if (problem) return problem;
  }
}

const reservedName = "A field's name cannot begin with $.";

// elementProblem says why a new field cannot go into a set. Any field of a set is an element, whatever its value.
export function elementProblem({ name, typed, set }, isInSet) {
  if (set && !name.trim()) return "Name the new element.";
  if (isInSet && typed === "") return "This goes into a set, whose elements have the value true.";
}

// nameProblem says why a new field cannot have its path: above all, that it would replace a value without saying so.
export function nameProblem(addition, typedName, additions, rows, conflicts, edits) {
  const names = namesOf(addition.path);
  if (addition.path === "/") return "Give the new field a name.";
  if (names.includes("")) return "A slash goes between two names, as in brakes/pads.";
  if (names.some((name) => name.startsWith("$"))) return reservedName;
  if (names.some((name) => name !== name.trim()) && typedName !== label(addition.path)) {
    return `The name begins or ends with a space. If you mean that, type ${label(addition.path)}.`;
  }
  const isOpen = (other) => rows.includes(other) && other.value === "{}" && !edits.has(other.path);
  const overlaps = (other) =>
    other.path === addition.path ||
    inside(other.path, addition.path) ||
    (inside(addition.path, other.path) && !isOpen(other));
  const other = [...rows, ...conflicts, ...additions].find((other) => other !== addition && overlaps(other));
  return other && `There is already a field ${label(other.path)}.`;
}

// valuesByPath maps each field of a document to its value, or to all its values if it is in conflict.
export const valuesByPath = (item) =>
  new Map([
    ...rowsOf(item).map(({ path, value }) => [path, [value]]),
    ...item.conflicts.map(({ path, values }) => [path, values.map((v) => v.value)]),
  ]);

// rebaseDocument carries a form over from the read `base` to the read `latest`. It returns the new form, and
// a note for each edit that could not go along. An edit of a field that has changed is marked `overtaken`,
// so that the form shows the value that it now replaces. inDoubt says that the form may have been saved already.
export function rebaseDocument(form, base, latest, inDoubt) {
  const before = valuesByPath(base);
  const now = valuesByPath(latest);
  const next = { edits: [], added: [] };
  const notes = [];
  for (const edit of [...form.edits, ...form.added.map(editOfAdded)]) {
    const { path, as, typed } = edit;
    const name = label(path);
    const values = now.get(path) ?? [];
    const [was, is] = [before.get(path) ?? [], values].map((some) => some.join(" and ") || "absent");
    const { value } = changeOf(edit);
    const isObject = [...now.keys()].some((other) => inside(other, path));
    const holds = (row) => now.get(row.path)?.length === 1 && now.get(row.path)[0] === row.value;
    const isSaved =
      as === "removal"
        ? values.length === 0 && !isObject
        : value !== undefined && rowsOf({ doc: patchOf([{ path, value }]) }).every(holds);
    const isLocked = values.length > 1 && latest.conflicts.some((outer) => inside(path, outer.path));
    if (isSaved) continue;
    if (as === "amount" && (inDoubt || !isInteger(is))) {
      notes.push(`You were adding ${typed} to ${name}, which was ${was} and is ${is}. Add it again if it is missing.`);
    } else if (as === "removal" && values.length !== 1) {
      notes.push(`You were removing ${name}, which is now ${values.length > 1 ? "in conflict" : "an object"}.`);
    } else if (typed === "" && values.length > 1) {
      notes.push(`You had cleared ${name}, which is now in conflict.`);
    } else if (isLocked || (as === "choice" && was !== is)) {
      notes.push(`${name} has changed since you gave it ${typed}. Choose again if you need to.`);
    } else if (values.length === 0) {
      const isAmbiguous = as === "text" && changeOf({ ...edit, as: "either" }).value !== value;
      next.added.push({ name, typed: isAmbiguous ? value : typed });
    } else {
      next.edits.push({ ...edit, overtaken: edit.overtaken || was !== is });
    }
  }
  return { form: formOrNull(next), notes };
}
