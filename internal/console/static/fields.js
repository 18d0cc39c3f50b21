// A document as a list of fields, and the patch that changes some of them. Values stay JSON text throughout.
import { compact, elements, fields, isJSON } from "./json.js";

export const pointer = (names) => names.map((name) => "/" + name.replaceAll("~", "~0").replaceAll("/", "~1")).join("");
export const namesOf = (path) => path.split("/").slice(1).map((name) => name.replaceAll("~1", "/").replaceAll("~0", "~"));
export const inside = (path, outer) => path.startsWith(outer + "/");

// A label is a path as people read and type it: its names as they are, between slashes.
// A name that has a slash, begins with a quotation mark, or has a space at either end, is written as a JSON string.
export const label = (path) => namesOf(path).map((name) => (/^["\s]|\/|\s$/.test(name) ? JSON.stringify(name) : name)).join("/");
export const pathOfLabel = (text) =>
  pointer(Array.from(`${text}/`.matchAll(/("(?:[^"\\]|\\.)*"|[^/]*)\//g), ([, name]) => (name.startsWith('"') && isJSON(name) ? JSON.parse(name) : name)));

// valueAt returns what some JSON has at a path, if anything.
export const valueAt = (json, path) => namesOf(path).reduce((value, name) => fields(value)?.get(name), json);

// readDocument takes a document as the API sends it. Its doc, and each value of a conflict, stay as text.
export function readDocument(json) {
  const item = JSON.parse(json), text = fields(compact(json));
  elements(text.get("conflicts")).forEach((conflict, i) => {
    elements(fields(conflict).get("values")).forEach((value, j) => (item.conflicts[i].values[j].value = fields(value).get("value")));
  });
  return { ...item, doc: item.doc ? text.get("doc") : null };
}

// valuesOf lists {path, value} for each field of an object that has nothing inside it.
function valuesOf(object, names = []) {
  return [...fields(object)].flatMap(([name, value]) =>
    value.startsWith('{"') ? valuesOf(value, [...names, name]) : [{ path: pointer([...names, name]), value }]);
}

// rowsOf lists the fields that are not in conflict, with their sources if the read had them.
export function rowsOf({ doc, sources = [] }) {
  const known = new Map(sources.map((source) => [source.path, source]));
  return valuesOf(doc ?? "{}").map((row) => ({ ...row, source: known.get(row.path) }));
}

// setsOf returns the paths of a document's sets: the objects inside it that are empty, or whose fields are all true.
export function setsOf(doc, path = "") {
  return [...(fields(doc) ?? [])].flatMap(([name, value]) => {
    const members = fields(value), inner = path + pointer([name]);
    return members && [...members.values()].every((member) => member === "true") ? [inner] : setsOf(value, inner);
  });
}

export const outerOf = (path) => path.slice(0, path.lastIndexOf("/"));

// isPlain reports whether a value is a string that a text box can hold without changing it.
export const isPlain = (value) => value.startsWith('"') && !/[\0-\x08\x0b-\x1f]/.test(JSON.parse(value));
export const isInteger = (value) => /^-?\d+$/.test(value);

// patchOf writes the merge patch that has the value or the amount of each edit at its path.
export function patchOf(edits) {
  const root = new Map();
  for (const { path, value, amount } of edits) {
    const names = namesOf(path), last = names.pop();
    const object = names.reduce((outer, name) => outer.get(name) ?? outer.set(name, new Map()).get(name), root);
    object.set(last, amount === undefined ? value : `{"$inc":${amount}}`);
  }
  const write = (node) => (node instanceof Map ? `{${[...node].map(([name, inner]) => `${JSON.stringify(name)}:${write(inner)}`).join(",")}}` : node);
  return write(root);
}

// replacing returns the patch that leaves just a value in the place of those that were shown.
// A patch merges objects, so it needs a null for each field that the value lacks.
export function replacing(value, shown) {
  const typed = fields(value), old = shown.map(fields).filter(Boolean);
  if (!typed) return value;
  const patch = new Map(old.flatMap((object) => [...object.keys()]).map((name) => [name, "null"]));
  for (const [name, inner] of typed) patch.set(name, replacing(inner, old.map((object) => object.get(name))));
  return `{${[...patch].map(([name, inner]) => `${JSON.stringify(name)}:${inner}`).join(",")}}`;
}
