// Queries as people type them, and the calls that answer them. A query is {under, where}: a prefix of keys,
// and conditions, each [field, operator, text]. Numbers stay text throughout, so that none is rounded.
import { pathOfLabel, readDocument } from "./fields.js";
import { compact, elements, fields, isJSON } from "./json.js";
import { askAny } from "./union.js";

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

// Each field whose conditions may mean numbers or text doubles the queries of a search.
const numericFieldsMax = 6;

export const pathOf = (field) => (field.startsWith("/") ? field : pathOfLabel(field));
const isQuoted = (text) => text.startsWith('"') && isJSON(text);
export const isNumber = (text) => /^-?\d/.test(text) && isJSON(text);
const asString = (text) => (isQuoted(text) ? text : JSON.stringify(text));
const unpadded = (text) => text.replace(/^(-?)0+(?=\d)/, "$1");

// numeral respells as JSON a number that was typed as +30, .5, 5. or 1,000. Other text comes out as no number.
const numeral = (text) =>
  text
    .replace(/^\+(?=[\d.])/, "")
    .replace(/^−/, "-")
    .replace(/^(-?)\./, (_, sign) => `${sign}0.`)
    .replace(/(?<=^-?\d+)\.$/, "")
    .replace(/^-?[1-9]\d{0,2}(,\d{3})+(?=\.\d+$|$)/, (whole) => whole.replaceAll(",", ""));

// checkComparable refuses what was surely meant as a number, and would be compared only as text.
function checkComparable([field, operator, text]) {
  if (["$lt", "$lte", "$gte", "$gt"].includes(operator) && /^-?[\d.]*\d,[\d,.]+$/.test(numeral(text))) {
    throw new Error(`To compare ${field} with a number, write it as 1.5 or 1,500. For text, put ${text} in quotes.`);
  }
}

// conditionOf returns one operator's JSON. "is" takes 12 for the number and for the text. The others take only one of those at a time.
function conditionOf(operator, text, numeric) {
  if (operator === "is") {
    const bare = numeral(text);
    return `"$in":[${asString(text)}${isNumber(bare) || text === "true" || text === "false" ? `,${bare}` : ""}]`;
  }
  return `${JSON.stringify(operator)}:${numeric ? unpadded(numeral(text)) : asString(text)}`;
}

// readingsOf returns the JSON of one field's conditions as text and, if they can all be taken so, as numbers. Quotes mean text alone.
function readingsOf(path, all) {
  const twice = all.find(([, operator], i) => all.findIndex(([, other]) => other === operator) < i);
  if (twice) throw new Error(`${twice[0]} has “${operators[twice[1]]}” twice. Drop one of those conditions.`);
  const typed = all.filter(([, operator]) => operator !== "is");
  typed.forEach(checkComparable);
  const numbers =
    typed.length > 0 && typed.every(([, op, text]) => op !== "$prefix" && isNumber(unpadded(numeral(text))));
  return (numbers ? [true, false] : [false]).map(
    (numeric) => `${JSON.stringify(path)}:{${all.map(([, operator, text]) => conditionOf(operator, text, numeric))}}`,
  );
}

// ask returns one part of a query's answer.
export async function ask(api, { under, where }, options, signal) {
  let readings = [[]];
  for (const [path, all] of Map.groupBy(where, ([field]) => pathOf(field))) {
    readings = readings.flatMap((others) => readingsOf(path, all).map((reading) => [...others, reading]));
    if (readings.length > 2 ** numericFieldsMax) {
      throw new Error(`A search can compare at most ${numericFieldsMax} fields with numbers. Drop a condition.`);
    }
  }
  const askBy = (conditions) => async (options) => {
    const rest = JSON.stringify({ prefix: under, contexts: false, ...options });
    const text = await api.query(`{"where":{${conditions}},${rest.slice(1)}`, signal);
    const answer = JSON.parse(text);
    return { ...answer, items: answer.items && elements(fields(compact(text)).get("items")).map(readDocument) };
  };
  return askAny(readings.map(askBy), options);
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
