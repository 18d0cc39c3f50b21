// Keeps the numbers of a document as they are stored, since JavaScript rounds them when it reads.
import { DepotError } from "./errors.js";
import type { Json } from "./records.js";

/** Parses JSON with each number as a string of its own text. */
export function parseSpellings(text: string): any {
  return JSON.parse(text.replace(/"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.eE+-]*/g, (token) => (token[0] === '"' ? token : `"${token}"`)));
}

/** Writes JSON, and asks `number` for the text of each number. It is given the number's twin in `spellings`. */
export function write(value: Json, number: (value: number, spelling: string) => string = String, spellings?: any): string {
  if (typeof value === "number") return number(value, spellings);
  if (typeof value !== "object" || value === null) return JSON.stringify(value);
  if (Array.isArray(value)) return `[${value.map((element, i) => write(element, number, spellings?.[i]))}]`;
  return `{${Object.entries(value).map(([name, member]) => `${JSON.stringify(name)}:${write(member, number, spellings?.[name])}`)}}`;
}

function significantDigits(text: string): string {
  const digits = text.replace(/e.*|\D/gi, "");
  return digits.match(/[1-9](?:\d*[1-9])?/)?.[0] ?? "";
}

/** The numbers of a document that was read, by the values that JavaScript gave them. */
export class Numbers {
  readonly #rounded = new Map<number, string>();

  constructor(doc: Json, spellings: unknown) {
    const note = (value: number, text: string) => {
      if (significantDigits(text) !== significantDigits(String(value))) this.#rounded.set(value, text);
      return text;
    };
    write(doc, note, spellings);
  }

  /** Returns the text of a number that the program has set. It refuses one that may as well be a copy of a rounded one. */
  readonly spell = (value: number): string => {
    const stored = this.#rounded.get(value);
    if (stored) throw new DepotError("unseen_field", `JavaScript cannot tell ${value} from the stored ${stored}, so it cannot say which to store`);
    if (!Number.isFinite(value)) throw new DepotError("bad_request", `JSON cannot hold ${value}`);
    return String(value);
  };
}
