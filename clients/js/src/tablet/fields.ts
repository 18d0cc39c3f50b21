// The fields of a merge patch, and the parts that they leave. internal/document is the same in Go.
import { byteLength } from "./codec.js";
import { compareValues, exponentOf, integer, isNumber, isString, sameType } from "./order.js";
import { type Ban, chooses, type Version } from "./record.js";
import { refusal } from "./refusal.js";

// The limits of docs/data-model.md. A home would refuse a patch beyond them, and its stream would then wait for ever.
const fieldsMax = 4096;
export const documentFieldsMax = 50 * 1024;
const depthMax = 32;
const pathBytesMax = 1024;
const operandBytesMax = 1024;
const exponentMax = 999_999_999;

/** A smaller patch is not worth parsing for its dead parts. */
const shrinkBytesMin = 1024;

/** A marker is an object with nothing inside but nulls, which shows that the object exists. */
type Kind = "value" | "marker" | "$max" | "$min" | "$inc" | "object" | "null";

/** One member of a patch, or the whole of it. */
export interface Field {
  /** A JSON Pointer. */
  path: string;
  kind: Kind;
  /** The JSON of a value, or of an operator's operand. */
  text: string;
  /** Where that ends in the patch. */
  end?: number;
}

export interface Part extends Field {
  of: Version;
  /** It has been cut, or is banned. */
  dead: boolean;
}

export function isExtreme({ kind }: Field): boolean {
  return kind === "$max" || kind === "$min";
}

export function isPart(field: Field): boolean {
  return field.kind === "value" || field.kind === "marker" || isExtreme(field);
}

/** Reports whether another field has an extreme's operator and type. */
export function competes(extreme: Field, other: Field): boolean {
  return extreme.kind === other.kind && sameType(extreme.text, other.text);
}

/** Reports whether an extreme's operator prefers its value to another of its type. */
export function beats(extreme: Field, text: string): boolean {
  return (extreme.kind === "$max" ? 1 : -1) * compareValues(extreme.text, text) > 0;
}

export function parentOf(path: string): string {
  return path.slice(0, Math.max(0, path.lastIndexOf("/")));
}

/** Returns a version's parts, in the order of their numbers. */
export function partsOf(version: Version, bans: Ban[]): Part[] {
  const chosen = bans.filter((ban) => chooses(ban, version));
  const banned = (path: string) =>
    chosen.some((ban) => ban.path === path || (ban.inside && path.startsWith(`${ban.path}/`)));
  const stay = version.stay?.toString(2);
  return parsePatch(version.value as string)
    .filter(isPart)
    .map(({ path, kind, text }, i) => ({
      path,
      kind,
      text,
      of: version,
      dead: (stay !== undefined && stay.at(-1 - i) !== "1") || banned(path),
    }));
}

/** Returns a version with 0 for the value of each part that has been cut, so that those take no room. */
export function shrink(version: Version): Version {
  const { value } = version;
  if (version.stay === undefined || typeof value !== "string" || value.length < shrinkBytesMin) return version;
  const stay = version.stay.toString(2);
  let [shrunk, from] = ["", 0];
  for (const [i, { text, end }] of parsePatch(value).filter(isPart).entries()) {
    if (end && stay.at(-1 - i) !== "1") [shrunk, from] = [`${shrunk}${value.slice(from, end - text.length)}0`, end];
  }
  return { ...version, value: shrunk + value.slice(from) };
}

/** The paths at which a patch replaces what its context had seen. */
export class Scope {
  /** True where all that is inside the path goes too. */
  readonly #paths = new Map<string, boolean>();

  constructor(fields: Field[]) {
    for (const { path, kind } of fields)
      if (kind[0] !== "$") this.#paths.set(path, kind === "value" || kind === "null");
  }

  covers(path: string): boolean {
    return this.#paths.has(path) || this.coversInside(path);
  }

  coversInside(path: string): boolean {
    return this.#paths.get(path) || (path !== "" && this.coversInside(parentOf(path)));
  }
}

/** Returns the fields of well-formed JSON, each object after those inside it, or throws a member's refusal. */
export function parsePatch(text: string): Field[] {
  const parser = new PatchParser(text);
  parser.value("", 0);
  return parser.fields;
}

/** Keeps what JSON.parse would lose: the spelling of numbers, and the order of names that look like integers. */
class PatchParser {
  readonly fields: Field[] = [];
  readonly #tokens = /"[^"\\]*(?:\\.[^"\\]*)*"|[{}[\]]|[^\s,:{}[\]]+/g;

  constructor(readonly text: string) {}

  /** Reads the next value, which is inside so many objects. */
  value(path: string, depth: number): Kind {
    const token = this.#next();
    const field: Field = { path, kind: "null", text: "" };
    if (token === "{") this.#object(field, depth + 1);
    else if (token !== "null")
      [field.kind, field.text, field.end] = ["value", this.#leaf(token, depth), this.#tokens.lastIndex];
    if (this.fields.push(field) > fieldsMax + 1)
      throw refusal("too_large", `a patch may have at most ${fieldsMax} fields`);
    return field.kind;
  }

  #next(): string {
    const match = this.#tokens.exec(this.text);
    if (!match) throw refusal("bad_request", "the patch ends too soon");
    return match[0];
  }

  /** Returns the text of a value that is one field, however much is inside it. */
  #leaf(first: string, depth: number): string {
    const start = this.#tokens.lastIndex - first.length;
    for (let token = first, open = 0; ; token = this.#next()) {
      if (token === "{" || token === "[") checkDepth(depth + ++open);
      else if (token === "}" || token === "]") open--;
      if (open === 0) return this.text.slice(start, this.#tokens.lastIndex);
    }
  }

  #object(field: Field, depth: number): void {
    checkDepth(depth);
    field.kind = "marker";
    for (let token = this.#next(), first = true; token !== "}"; token = this.#next(), first = false) {
      const name: string = JSON.parse(token);
      if (name.startsWith("$")) {
        this.#operator(field, name, first, depth);
        return;
      }
      const path = `${field.path}/${name.replaceAll("~", "~0").replaceAll("/", "~1")}`;
      if (byteLength(path) > pathBytesMax)
        throw refusal("too_large", `the path "${path.slice(0, 100)}..." is over ${pathBytesMax} bytes`);
      if (this.value(path, depth) !== "null") field.kind = "object";
    }
  }

  #operator(field: Field, name: string, first: boolean, depth: number): void {
    const bad = (why: string) => refusal("bad_request", `the ${name.slice(0, 100)} of "${field.path}" ${why}`);
    if (name !== "$inc" && name !== "$max" && name !== "$min")
      throw bad("is unknown: only $inc, $max and $min may begin with $");
    if (!first || field.path === "") throw bad("must be alone in a field's object");
    const text = this.#leaf(this.#next(), depth);
    field.end = this.#tokens.lastIndex;
    if (name === "$inc" && integer(text) === undefined) throw bad("must be a 64-bit integer");
    if (!isNumber(text) && !isString(text)) throw bad("must be a number or a string");
    if (byteLength(text) > operandBytesMax)
      throw refusal("too_large", `the ${name} of "${field.path}" is over ${operandBytesMax} bytes`);
    if (isNumber(text) && Math.abs(exponentOf(text)) > exponentMax)
      throw bad("has an exponent of more than nine digits");
    if (this.#next() !== "}") throw bad("must be alone in a field's object");
    [field.kind, field.text] = [name, text];
  }
}

function checkDepth(depth: number): void {
  if (depth > depthMax) throw refusal("bad_request", `the patch is nested more than ${depthMax} deep`);
}
