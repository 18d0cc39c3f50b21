// What the tabs that share a store tell each other, and which of them talks to the parents.
// Nothing here is needed for safety: the database orders all writes, and fences off an earlier pull.
import { sleep } from "../transport.js";

/** A tab may die between a write and its message, so the others also look by themselves this often. */
const pollMs = 2000;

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

  constructor(readonly name: string) {
    this.#channel = new BroadcastChannel(name);
    this.#channel.onmessage = ({ data }) => this.#wake(data);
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
   * If another tab takes the lead, the signal aborts, and `sync` is run again when that tab has gone.
   */
  async lead(sync: (signal: AbortSignal) => Promise<unknown>): Promise<void> {
    this.#turn.abort();
    this.#turn = new AbortController();
    const { signal } = this.#turn;
    for (let steal = true; !signal.aborted && !this.#closed; steal = false) {
      const lost = new AbortController();
      try {
        await navigator.locks.request(this.name, steal ? { steal } : { signal }, () =>
          sync(AbortSignal.any([signal, lost.signal])),
        );
      } catch (error) {
        if ((error as Error).name !== "AbortError") throw error;
      } finally {
        lost.abort();
      }
    }
  }

  close(): void {
    this.#closed = true;
    this.#turn.abort();
    this.#channel.close();
    this.#wake();
  }

  #wake(state?: LinkState): void {
    this.state = state ?? this.state;
    this.#changed.abort("changed");
    this.#changed = new AbortController();
  }
}
