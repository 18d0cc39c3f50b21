// A tablet honours the seals that members have made. It makes none. internal/document/mark.go and internal/seal are the same in Go.
import type { Field } from "./fields.js";
import type { Merged, Node } from "./merge.js";
import { clientKey, originalOf, type Version } from "./record.js";
import { refusal } from "./refusal.js";
import { sha256 } from "./sha256.js";

const markField = "_seal";
const markPath = `/${markField}`;
const markPrefix = "$sealed:sha256:";

const isMark = (text: string | undefined): boolean =>
  text?.[0] === '"' && /^\$sealed:sha256:[0-9a-f]{64}$/.test(JSON.parse(text));

/** A salvage's copy has a label too. */
const byEdge = ({ edge, label }: Version): boolean => Boolean(edge) && (!label || originalOf(label) === label);

function isSealed(merged: Merged): boolean {
  const parts = merged.nodes.get(markPath)?.parts ?? [];
  return parts.some(({ kind, text, of }) => kind === "value" && isMark(text) && !byEdge(of));
}

/** Refuses a write that would change a sealed document, or forge a mark. */
export function checkSeal(key: string, merged: Merged, fields: Field[]): void {
  if (isSealed(merged)) throw refusal("sealed", `"${clientKey(key)}" is sealed, and only a member can amend it`);
  if (fields.some(({ path, text }) => path === markPath && isMark(text))) {
    throw refusal("bad_request", `only sealing can write a seal's mark; leave out ${markField}`);
  }
}

/** Says whether a document is sealed, and whether it is then amended. */
export function standingOf(merged: Merged): { sealed?: boolean; amended?: boolean } {
  if (!isSealed(merged)) return {};
  if (merged.root.conflicts().length > 0) return { sealed: true, amended: true };
  const { values } = merged.nodes.get(markPath) as Node;
  const mark = markPrefix + sha256(new TextEncoder().encode(contentOf(merged.root.json())));
  return { sealed: true, amended: JSON.parse(values[0].text) !== mark };
}

/** Spells a document without its mark as a member does: with names in order, strings plainly, and numbers as they are. */
function contentOf(json: string): string {
  // Each token is read as a string behind a tag, so that no number is rounded and no name is special.
  const tagged = json.replace(/"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.eE+-]*/g, (token) =>
    token[0] === '"' ? `"s${token.slice(1)}` : `"n${token}"`,
  );
  const { [`s${markField}`]: _, ...content } = JSON.parse(tagged);
  return spell(content);
}

function spell(value: unknown): string {
  if (typeof value === "string") return value[0] === "n" ? value.slice(1) : JSON.stringify(value.slice(1));
  if (Array.isArray(value)) return `[${value.map(spell)}]`;
  if (typeof value !== "object" || value === null) return String(value);
  const members = Object.entries(value).sort(([a], [b]) => (a < b ? -1 : 1));
  return `{${members.map(([name, member]) => `${spell(name)}:${spell(member)}`)}}`;
}
