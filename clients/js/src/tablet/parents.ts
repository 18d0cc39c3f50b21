// Chooses among the parents by what they say of themselves. internal/edge/view/source.go is the same in Go.
import type { DepotError } from "../errors.js";
import { fromHex, hex, Reader } from "./codec.js";
import { asDepotError, type Link, moreTelling, type Policy } from "./link.js";
import { type Clock, type Dot, raise } from "./record.js";
import { refusal } from "./refusal.js";
import { encodeClock } from "./requests.js";

const neverMs = 2 ** 42;

type Answer = { url: string; said?: Policy; failure?: DepotError };

function askAll(link: Link, question: object, signal: AbortSignal): Promise<Answer[]> {
  const ask = (url: string) =>
    link.policy(url, question, signal).then(
      (said) => ({ url, said }),
      (thrown) => ({ url, failure: asDepotError(thrown) }),
    );
  return Promise.all(link.parents().map(ask));
}

/** A new store's, for a parent to fill from. */
export interface Search {
  began: number;
  /** A parent that did not answer the last question. */
  silent?: string;
}

/**
 * Returns the parents from which a new store may fill: no other has been its parent since, or has more of its writes.
 * Unlike an edge, a tablet has no operator to end a wait. So a silent parent holds it up only if there is news of a visit elsewhere.
 */
export async function sources(link: Link, search: Search, signal: AbortSignal): Promise<string[]> {
  if (link.urls.length === 1) return link.urls;
  const emptyMs = search.silent ? Math.floor(performance.now() - search.began) : 0;
  const answers = await askAll(link, { empty: true, ...(emptyMs > 0 && { empty_ms: emptyMs }) }, signal);
  const failures = answers.flatMap(({ failure }) => failure ?? []);
  search.silent = undefined;
  if (failures.length === answers.length) throw failures.reduce(moreTelling);
  search.silent = answers.find(({ said }) => !said)?.url;
  const all = answers.flatMap(({ said }) => receiptsIn(said));
  const whole = answers.filter(({ url, said }) => {
    if (!said) return false;
    const elsewhere = said.last === "elsewhere" || url !== (link.preferred ?? url);
    if (search.silent && elsewhere && !said.level) return false;
    if (answers.some((other) => outranks(other.said, said))) return false;
    const own: Clock = new Map();
    for (const receipt of receiptsIn(said)) raise(own, receipt);
    return all.every(({ origin, counter }) => counter <= (own.get(origin) ?? 0));
  });
  if (whole.length === 0 && search.silent)
    throw refusal("syncing", `${search.silent} does not answer, and may have had what the other parents lack`);
  if (whole.length === 0) throw refusal("syncing", "its last parent lacks writes of this tablet that another has");
  return whole.map(({ url }) => url);
}

function outranks(one?: Policy, other?: Policy): boolean {
  const since = (a?: Policy, b?: Policy) => (a?.away_ms?.[1] ?? neverMs) < (b?.away_ms?.[0] ?? neverMs);
  return since(one, other) || (!since(other, one) && one?.last === "here" && other?.last === "elsewhere");
}

function receiptsIn(said?: Policy): Dot[] {
  const r = new Reader(fromHex(said?.receipts ?? "00"));
  return r.list(() => ({ origin: r.u64(), counter: r.uint() }));
}

/** Returns the first parent that takes edits and has all of a clock, if any does. */
export async function soundParent(link: Link, clock: Clock, signal: AbortSignal): Promise<string | undefined> {
  const answers = await askAll(link, { clock: hex(encodeClock(clock)) }, signal);
  return answers.find(({ said }) => said && !said.stalled)?.url;
}
