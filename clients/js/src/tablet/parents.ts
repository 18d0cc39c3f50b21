// Chooses among the parents by what they say of themselves. internal/edge/policy.go is the same in Go.
import { fromHex, hex, Reader } from "./codec.js";
import type { Link, Policy } from "./link.js";
import { type Clock, type Dot, raise } from "./record.js";
import { refusal } from "./refusal.js";
import { encodeClock } from "./requests.js";

function askAll(link: Link, question: object, signal: AbortSignal): Promise<{ url: string; said?: Policy }[]> {
  const ask = async (url: string) => ({ url, said: await link.policy(url, question, signal).catch(() => undefined) });
  return Promise.all(link.parents().map(ask));
}

/** Returns the parents from which a new store may fill: they lack none of its edge's writes that another in reach has. */
export async function sources(link: Link, signal: AbortSignal): Promise<string[]> {
  if (link.urls.length === 1) return link.urls;
  const answers = await askAll(link, { empty: true }, signal);
  const all = answers.flatMap(({ said }) => receiptsIn(said));
  const whole = answers.filter(({ said }) => {
    const own: Clock = new Map();
    for (const receipt of receiptsIn(said)) raise(own, receipt);
    return all.every(({ origin, counter }) => counter <= (own.get(origin) ?? 0));
  });
  if (whole.length === 0) throw refusal("syncing", "each parent lacks writes of this tablet that another has");
  return whole.map(({ url }) => url);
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
