// JSON handled as text. Parsing a value and printing it again would round its
// large numbers and reorder its fields, so JSON.parse only checks it here.

// Beyond these a value is shown whole: laying it out would cost more than it tells.
const charactersMax = 64 << 10;
const indentMax = 16;
const nestingMax = 4;

const token = /"[^"\\]*(?:\\.[^"\\]*)*"|[{}[\]:,]|[^\s{}[\]:,"]+/g;
const step = (t) => (t === "{" || t === "[") - (t === "}" || t === "]");

// syntaxError returns the browser's account of what is wrong with a text as JSON, if anything is.
export function syntaxError(text) {
  try {
    JSON.parse(text);
  } catch (error) {
    return error.message;
  }
}

export const isJSON = (text) => syntaxError(text) === undefined;

// looksLikeJSON reports whether a text begins as an object, an array or a quoted string does.
export const looksLikeJSON = (text) => /^\s*[{["]/.test(text);

export const compact = (json) => json.match(token).join("");

export function indent(json) {
  if (json.length > charactersMax) return json;
  let depth = 0;
  return json.match(token).map((t, i, tokens) => {
    const opened = step(tokens[i - 1]) > 0, closes = step(t) < 0;
    depth += opened - closes;
    const breaks = opened !== closes || tokens[i - 1] === ",";
    return (breaks ? "\n" + "  ".repeat(Math.min(depth, indentMax)) : "") + (t === ":" ? ": " : t);
  }).join("");
}

// split returns the tokens of each member of an object, or of each element of an array.
function split(json) {
  const parts = [];
  let depth = 0, part = [];
  for (const t of json.match(token)) {
    const ends = depth === 1 && (t === "," || step(t) < 0);
    if (ends && part.length > 0) {
      parts.push(part);
      part = [];
    } else if (depth > 0 && !ends) {
      part.push(t);
    }
    depth += step(t);
  }
  return parts;
}

// elements returns the text of each of an array's.
export const elements = (json) => split(json).map((tokens) => tokens.join(""));

// fields maps an object's names to their values' text. It is null for anything else,
// and for an object that repeats a name, since a merge would drop one of the two.
export function fields(json) {
  if (!json?.startsWith("{")) return null;
  const members = split(json), found = new Map(members.map((tokens) => [JSON.parse(tokens[0]), tokens.slice(2).join("")]));
  return found.size === members.length ? found : null;
}

// compare lines up JSON objects field by field, and is null if any text is something else.
// Each node is {path, children} or {path, values, differs}; a value is undefined where it is absent.
export function compare(texts) {
  if (!texts.every((text) => text?.length <= charactersMax && isJSON(text))) return null;
  const tree = branch([], texts.map(compact));
  return tree.children ? tree : null;
}

function branch(path, values) {
  const objects = values.map(fields);
  if (path.length >= nestingMax || objects.includes(null)) return { path, values, differs: new Set(values).size > 1 };
  const names = new Set(objects.flatMap((object) => [...object.keys()]));
  return { path, children: [...names].map((name) => branch([...path, name], objects.map((object) => object.get(name)))) };
}

export const leaves = (node) => node.children?.flatMap(leaves) ?? [node];

// merge writes the object that takes each leaf from the sibling that choose(leaf) numbers.
export function merge(node, choose) {
  if (!node.children) return node.values[choose(node)];
  const parts = node.children.map((child) => [JSON.stringify(child.path.at(-1)), merge(child, choose)]);
  return `{${parts.filter(([, value]) => value !== undefined).map((part) => part.join(":")).join(",")}}`;
}
