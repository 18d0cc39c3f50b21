// The checks of a call that need no record.
import type { Condition, Op } from "../records.js";
import { bytesOf, wellFormed } from "../values.js";
import { checkCondition, encode } from "../wire.js";
import { byteLength, utf8 } from "./codec.js";
import { parsePatch } from "./fields.js";
import { clientKey, docPrefix } from "./record.js";
import { refusal } from "./refusal.js";

// The limits of docs/api.md.
export const valueBytesMax = 1 << 20;
export const keysMax = 1000;
export const keyBytesMax = 1024;
const authorBytesMax = 64;
const batchBytesMax = 8 << 20;

/** A write as it was asked for. */
export interface Intent extends Condition {
  /** That of its record. */
  key: string;
  /** A patch's text, a value's bytes, or undefined for a delete. */
  value?: string | Uint8Array;
  context?: string;
}

/** An op, or a patch that is JSON already, so that its numbers keep their spelling. */
export type Call = Op | (Condition & { op: "patch"; key: string; json: string; context?: string });

function isName(text: unknown, bytesMax: number): text is string {
  return typeof text === "string" && byteLength(text) <= bytesMax && !/[\p{Cc}\p{Surrogate}]/u.test(text);
}

/** Returns the key of the record that a client's key names. */
export function recordKey(key: string, doc: boolean): string {
  const text = Number.isSafeInteger(key) ? String(key) : key;
  if (!isName(text, keyBytesMax) || text === "")
    throw refusal("bad_key", `a key is 1 to ${keyBytesMax} bytes of UTF-8 without control characters`);
  return doc ? docPrefix + text : text;
}

/** Checks a prefix, or a bound of a scan. */
export function checkPrefix(prefix: string): void {
  if (prefix !== "") recordKey(prefix, false);
}

export function checkAuthor(author: string): void {
  if (!isName(author, authorBytesMax))
    throw new TypeError(`an author is up to ${authorBytesMax} bytes without control characters`);
}

/** Returns the writes of a call. They share no memory with the ops. */
export function intentsOf(ops: Call[]): Intent[] {
  if (ops.length === 0) throw refusal("bad_request", "a batch needs an op");
  if (ops.length > keysMax) throw refusal("too_large", `a batch may have at most ${keysMax} ops`);
  const intents = ops.map(intentOf);
  if (new Set(intents.map(({ key }) => key)).size < ops.length)
    throw refusal("bad_request", "a batch may name each key only once");
  const sizes = intents.map(({ value = "" }) => byteLength(value));
  if (Math.max(...sizes) > valueBytesMax)
    throw refusal("too_large", `a value or a patch may have at most ${valueBytesMax} bytes`);
  if (sizes.reduce((sum, size, i) => sum + size + byteLength(clientKey(intents[i].key)), 0) > batchBytesMax)
    throw refusal("too_large", `a batch may have at most ${batchBytesMax} bytes of keys and values`);
  return intents;
}

function intentOf(op: Call): Intent {
  checkCondition(op);
  const { context, ifMatch, ifAbsent } = op;
  const intent = { key: recordKey(op.key, op.op === "patch" || op.op === "delete_doc"), context, ifMatch, ifAbsent };
  switch (op.op) {
    case "put":
      return {
        ...intent,
        value: typeof op.value === "string" ? utf8(wellFormed(op.value, "the value")) : bytesOf(op.value),
      };
    case "patch":
      return { ...intent, value: checkPatch("patch" in op ? encode(op.patch) : (op.json ?? "")) };
    case "delete":
    case "delete_doc":
      return intent;
  }
  throw refusal("bad_request", "an op is a put, a delete, a patch or a delete_doc");
}

function checkPatch(text: string): string {
  if (!text.startsWith("{")) throw refusal("bad_request", "a patch must be an object");
  parsePatch(text);
  return text;
}
