// Keeps watches from starving other calls in a browser.
//
// A browser opens six connections to a member, over all its tabs, and each watch holds one. So a call that has waited
// says so to every tab. Each watch answers, and one that hears enough others hangs up. It then resumes behind the call.

const connectionsMax = 6;

/** When a call first asks for a connection. It may have one, and be held by the member, so each later wait is twice as long. */
const askAfterMs = 500;

type Message = { waiting: number } | { holding: number };

const channelOf = (url: string) => new BroadcastChannel(`depot-ledger/connections/${new URL(url).origin}`);

/** Awaits the start of an answer, and asks the watches to make room if that takes long. */
export async function askingForRoom<T>(url: string, answer: Promise<T>): Promise<T> {
  let timer = setTimeout(() => ask(2 * askAfterMs), askAfterMs);
  const ask = (nextMs: number) => {
    const channel = channelOf(url);
    channel.postMessage({ waiting: Math.random() } satisfies Message);
    channel.close();
    timer = setTimeout(() => ask(2 * nextMs), nextMs);
  };
  return answer.finally(() => clearTimeout(timer));
}

/** Counts a stream until it has ended. Calls `makeRoom` if a call waits while streams hold every connection, or all but one. */
export function offerRoom(url: string, ended: AbortSignal, makeRoom?: () => void): void {
  const channel = channelOf(url);
  const holders = new Map<number, number>(); // the other watches that have answered each call
  channel.onmessage = ({ data }: MessageEvent<Message>) => {
    if ("waiting" in data) return channel.postMessage({ holding: data.waiting } satisfies Message);
    const others = (holders.get(data.holding) ?? 0) + 1;
    holders.set(data.holding, others);
    setTimeout(() => holders.delete(data.holding), askAfterMs * 10);
    if (others + 1 >= connectionsMax - 1) makeRoom?.();
  };
  ended.addEventListener("abort", () => channel.close());
}
