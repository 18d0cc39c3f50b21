// What the tabs that share a store tell each other, and which of them talks to the parents.
// Nothing here is needed for safety: the database orders all writes, and fences off an earlier pull.
import { sleep } from "../transport.js";

/** A tab may die between a write and its message, so the others also look by themselves this often. */
const pollMs = 2000;
/** The tab that leads speaks at each poll. One that misses so many has been frozen, and keeps its lock all the same. */
const silentPollsMax = 4;
const lifecycle = ["freeze", "resume"];

/** What only the tab that syncs knows at first hand. */
export interface LinkState {
  /** A parent is answering. */
  connected: boolean;
  /** Why the last pull failed, until one is answered. The code is the API's, or "unreachable". */
  error?: { code: string; message: string };
  /** Why a pending write has not been made, if a push has been tried. */
  waiting?: string;
}

export class Tabs {
  state: LinkState = { connected: false };
  readonly #channel: BroadcastChannel;
  #changed = new AbortController();
  #turn = new AbortController();
  #closed = false;
  #silentPolls = 0;

  constructor(readonly name: string) {
    this.#channel = new BroadcastChannel(name);
    this.#listen();
    for (const type of lifecycle) globalThis.document?.addEventListener(type, this.#listen);
  }

  /** Tells every tab, this one too, that the store or the link's state has changed. */
  announce(change?: Partial<LinkState>): void {
    if (this.#closed) return;
    const state = change && { ...this.state, ...change };
    this.#channel.postMessage(state);
    this.#wake(state);
  }

  /** Calls `look` now and after each change, until it returns something other than undefined or false. */
  async until<T>(look: () => Promise<T | undefined | false>, signal?: AbortSignal): Promise<T> {
    for (;;) {
      signal?.throwIfAborted();
      const changed = this.#changed.signal;
      const found = await look();
      if (found !== undefined && found !== false) return found;
      await sleep(pollMs, signal ? AbortSignal.any([changed, signal]) : changed);
    }
  }

  /**
   * Takes the lead from whichever tab has it, since a browser may freeze one that is hidden, and runs `sync`.
   * If another tab takes the lead, the signal aborts, and `sync` is run again when that tab has gone or fallen silent.
   */
  async lead(sync: (signal: AbortSignal) => Promise<unknown>): Promise<void> {
    this.#turn.abort();
    this.#turn = new AbortController();
    const { signal } = this.#turn;
    for (let steal = true; !signal.aborted && !this.#closed;) {
      const [lost, silent] = [new AbortController(), new AbortController()];
      const turn = AbortSignal.any([signal, lost.signal]);
      let leads = false;
      this.#silentPolls = 0;
      const polling = setInterval(() => {
        if (leads) this.announce({});
        else if (++this.#silentPolls > silentPollsMax && !globalThis.document?.hidden) silent.abort();
      }, pollMs);
      try {
        const how = steal ? { steal } : { signal: AbortSignal.any([signal, silent.signal]) };
        await navigator.locks.request(this.name, how, () => {
          leads = true;
          return sync(turn);
        });
      } catch (error) {
        if ((error as Error).name !== "AbortError") throw error;
      } finally {
        lost.abort();
        clearInterval(polling);
        steal = silent.signal.aborted;
      }
    }
  }

  close(): void {
    this.#closed = true;
    this.#turn.abort();
    this.#channel.close();
    for (const type of lifecycle) globalThis.document?.removeEventListener(type, this.#listen);
    this.#wake();
  }

  /** A frozen tab is still given messages. A transaction that one began would never end, and would hold up every tab's writes. */
  readonly #listen = (event?: Event): void => {
    this.#channel.onmessage = event?.type === "freeze" ? null : ({ data }) => this.#wake(data);
  };

  #wake(state?: LinkState): void {
    if (state) [this.state, this.#silentPolls] = [state, 0];
    this.#changed.abort("changed");
    this.#changed = new AbortController();
  }
}
