// Queries as people type them, and the calls that answer them. A query is {under, where}: a prefix of keys,
// and conditions, each [field, operator, text]. Numbers stay text throughout, so that none is rounded.
import { pathOfLabel, readDocument } from "./fields.js";
import { compact, elements, fields, isJSON } from "./json.js";

export const operators = {
  is: "is",
  $prefix: "begins with",
  $contains: "has the item",
  $lt: "is less than",
  $lte: "is at most",
  $gte: "is at least",
  $gt: "is more than",
};

export const pageItems = 50;

export const pathOf = (field) => (field.startsWith("/") ? field : pathOfLabel(field));
const isQuoted = (text) => text.startsWith('"') && isJSON(text);
export const isNumber = (text) => /^-?\d/.test(text) && isJSON(text);
const asString = (text) => (isQuoted(text) ? text : JSON.stringify(text));

// conditionOf returns one operator's JSON. "is" takes 12 for the number and for the text, and quotes mean text alone.
function conditionOf(operator, text) {
  if (operator === "is") {
    return `"$in":[${asString(text)}${isNumber(text) || text === "true" || text === "false" ? `,${text}` : ""}]`;
  }
  const numeric = operator !== "$prefix" && isNumber(text);
  return `${JSON.stringify(operator)}:${numeric ? text : asString(text)}`;
}

// ask returns one part of a query's answer.
export async function ask(api, { under, where }, options, signal) {
  const byPath = Map.groupBy(where, ([field]) => pathOf(field));
  const conditions = Array.from(byPath, ([path, all]) => {
    const twice = all.find(([, operator], i) => all.findIndex(([, other]) => other === operator) < i);
    if (twice) throw new Error(`${twice[0]} has “${operators[twice[1]]}” twice. Drop one of those conditions.`);
    return `${JSON.stringify(path)}:{${all.map(([, operator, text]) => conditionOf(operator, text))}}`;
  });
  const rest = JSON.stringify({ prefix: under, contexts: false, ...options });
  const text = await api.query(`{"where":{${conditions}},${rest.slice(1)}`, signal);
  const answer = JSON.parse(text);
  return { ...answer, items: answer.items && elements(fields(compact(text)).get("items")).map(readDocument) };
}

export function describe({ under, where }) {
  if (where.length === 0) return `key begins with ${under}`;
  const conditions = where.map(([field, operator, text]) => `${field} ${operators[operator]} ${text}`).join(", and ");
  return under ? `${conditions}, in ${under}` : conditions;
}

export const routeOf = ({ under, where }) => ({ under, where: JSON.stringify(where) });

// queryOf returns the query in an address, which anyone may have typed, or undefined if it has none.
export function queryOf({ under = "", where }) {
  const parsed = where && isJSON(where) && JSON.parse(where);
  const isCondition = (c) =>
    Array.isArray(c) && c.length === 3 && c.every((part) => typeof part === "string") && Object.hasOwn(operators, c[1]);
  return Array.isArray(parsed) && parsed.every(isCondition) ? { under, where: parsed } : undefined;
}
