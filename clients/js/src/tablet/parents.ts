// Chooses among the parents by what they say of themselves. internal/edge/policy.go is the same in Go.
import { fromHex, hex, Reader } from "./codec.js";
import type { Link, Policy } from "./link.js";
import { type Clock, type Dot, raise } from "./record.js";
import { refusal } from "./refusal.js";
import { encodeClock } from "./requests.js";

const neverMs = 2 ** 42;

/** A parent is `mute` if it has no such call, and so is not known to lack anything. */
type Answer = { url: string; said?: Policy; mute?: boolean };

function askAll(link: Link, question: object, signal: AbortSignal): Promise<Answer[]> {
  const ask = (url: string) =>
    link.policy(url, question, signal).then(
      (said) => ({ url, said }),
      (thrown) => ({ url, mute: thrown?.status === 404 }),
    );
  return Promise.all(link.parents().map(ask));
}

/** Returns the parents from which a new store may fill: no other in reach has been its parent since, or has more of its writes. */
export async function sources(link: Link, signal: AbortSignal): Promise<string[]> {
  if (link.urls.length === 1) return link.urls;
  const answers = await askAll(link, { empty: true }, signal);
  const all = answers.flatMap(({ said }) => receiptsIn(said));
  const whole = answers.filter(({ said, mute }) => {
    if (mute) return true;
    if (answers.some((other) => outranks(other.said, said))) return false;
    const own: Clock = new Map();
    for (const receipt of receiptsIn(said)) raise(own, receipt);
    return all.every(({ origin, counter }) => counter <= (own.get(origin) ?? 0));
  });
  if (whole.length === 0) throw refusal("syncing", "its last parent lacks writes of this tablet that another has");
  return whole.map(({ url }) => url);
}

function outranks(one?: Policy, other?: Policy): boolean {
  return (one?.away_ms?.[1] ?? neverMs) < (other?.away_ms?.[0] ?? neverMs);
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
