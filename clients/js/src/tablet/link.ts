// HTTP to the tablet's parents.
import { problem } from "../answers.js";
import { askingForRoom, offerRoom } from "../connections.js";
import { DepotError } from "../errors.js";
import { currentToken, type Token } from "../token.js";
import type { Recalled } from "./retries.js";

/** A member may wait 30 seconds before it answers, so a longer silence is a dead connection. */
export const answerMs = 45_000;
/** A pull has a frame at least every 5 seconds. */
const silenceMs = 20_000;
/** How long a parent may take to say how it stands. */
const probeMs = 5000;
/** fetch does not say how far a request has got, so it is given the time that it would take at 64 kbit/s. */
const slowestBytesPerMs = 8;

export function asDepotError(thrown: unknown): DepotError {
  if (thrown instanceof DepotError) return thrown;
  return Object.assign(new DepotError("unreachable", `no answer from a parent: ${thrown}`), { cause: thrown });
}

/** Returns the more telling of two failures. A member's refusal says more than another's silence. */
export function moreTelling(first: DepotError | undefined, next: DepotError): DepotError {
  return first && first.code !== "unreachable" ? first : next;
}

/** Ends a pull that has given up its connection, and is to resume behind the call that was waiting. */
export class MadeRoom extends Error {}

export class Link {
  /** The parent that last served a pull. */
  preferred?: string;

  constructor(
    readonly urls: string[],
    readonly token: Token,
  ) {}

  /** Returns the parents in the order in which to try them. A move costs a comparison, so the present one is first. */
  parents(): string[] {
    return [...this.urls].sort((a, b) => Number(b === this.preferred) - Number(a === this.preferred));
  }

  /** Returns a link to the same parents with another token. */
  as(token: string): Link {
    return new Link(this.parents(), token);
  }

  /** `slowness` multiplies the time that the push is given. */
  async push(url: string, request: Uint8Array<ArrayBuffer>, slowness: number, signal: AbortSignal): Promise<Pushed> {
    const body = await deflate(request);
    const limit = AbortSignal.any([signal, AbortSignal.timeout(slowness * timeFor(body))]);
    const answer = await (await this.#post(`${url}/v1/sync/push`, body, limit)).json();
    if (!Number.isSafeInteger(answer?.made)) throw new Error("the answer to a push is not a member's");
    return answer;
  }

  async report(url: string, report: object, signal: AbortSignal): Promise<void> {
    const limit = AbortSignal.any([signal, AbortSignal.timeout(silenceMs)]);
    await this.#post(`${url}/v1/sync/report`, JSON.stringify(report), limit);
  }

  async policy(url: string, question: object, signal: AbortSignal): Promise<Policy> {
    const body = JSON.stringify(question);
    const limit = AbortSignal.any([signal, AbortSignal.timeout(probeMs + Math.ceil(body.length / slowestBytesPerMs))]);
    return (await this.#post(`${url}/v1/sync/policy`, body, limit)).json();
  }

  async retries(url: string, request: object, signal: AbortSignal): Promise<Recalled> {
    const limit = AbortSignal.any([signal, AbortSignal.timeout(answerMs)]);
    return (await this.#post(`${url}/v1/sync/retries`, JSON.stringify(request), limit)).json();
  }

  /**
   * Yields the inflated answer. It ends only by throwing. If a call waits for one of the browser's connections,
   * it throws {@link MadeRoom} as soon as `canResume` says that no work would be lost.
   */
  async *pull(
    url: string,
    request: Uint8Array<ArrayBuffer>,
    signal: AbortSignal,
    canResume = () => false,
  ): AsyncGenerator<Uint8Array> {
    let [asked, reading] = [false, false];
    const hangUp = new AbortController();
    const within = <T>(ms: number, next: Promise<T>) => {
      const timer = setTimeout(() => hangUp.abort(new Error("it has gone silent")), ms);
      return next.finally(() => clearTimeout(timer));
    };
    try {
      const body = await deflate(request);
      const response = await within(
        timeFor(body),
        this.#post(`${url}/v1/sync/pull`, body, AbortSignal.any([signal, hangUp.signal])),
      );
      const makeRoom = () => asked && reading && canResume() && hangUp.abort(new MadeRoom());
      offerRoom(url, hangUp.signal, () => {
        asked = true;
        makeRoom();
      });
      const reader = response.body?.pipeThrough(new DecompressionStream("deflate")).getReader();
      for (let limit = answerMs; ; limit = silenceMs) {
        reading = true;
        makeRoom();
        const chunk = reader && (await within(limit, reader.read())).value;
        reading = false;
        if (!chunk) throw new Error("the answer has ended");
        yield chunk;
      }
    } catch (error) {
      throw hangUp.signal.reason instanceof MadeRoom ? hangUp.signal.reason : error;
    } finally {
      hangUp.abort();
    }
  }

  async #post(url: string, body: ArrayBuffer | string, signal: AbortSignal): Promise<Response> {
    const type = typeof body === "string" ? "application/json" : "application/octet-stream";
    const accept = url.endsWith("/pull") ? `${type}; vouchers=1` : "*/*";
    const token = await currentToken(this.token, signal);
    const headers = { Authorization: `Bearer ${token.trim()}`, "Content-Type": type, Accept: accept };
    const response = await askingForRoom(url, fetch(url, { method: "POST", body, headers, signal, redirect: "error" }));
    if (!response.ok) throw await problem(response);
    return response;
  }
}

function timeFor(body: ArrayBuffer): number {
  return answerMs + Math.ceil(body.byteLength / slowestBytesPerMs);
}

function deflate(request: Uint8Array<ArrayBuffer>): Promise<ArrayBuffer> {
  return new Response(new Response(request).body?.pipeThrough(new CompressionStream("deflate"))).arrayBuffer();
}

/** What a parent says of itself. `receipts` is a clock in hexadecimal. */
export interface Policy {
  stalled?: boolean;
  receipts?: string;
  away_ms?: [least: number, most: number];
  last?: "here" | "elsewhere";
  level?: boolean;
}

/** A push's answer. `in_doubt` is the number of an operation that waits because nothing shows whether it was made. */
export interface Pushed {
  made: number;
  waiting?: string;
  in_doubt?: number;
  /** The labels whose vouchers the waiting operation needs, as a clock in hexadecimal. */
  unshown?: string;
}
