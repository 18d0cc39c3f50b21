// HTTP to one replica: its session, and retries that never write twice.
import { marked, problem, succeeded } from "./answers.js";
import { askingForRoom, offerRoom } from "./connections.js";
import { DepotError, OutcomeUnknown } from "./errors.js";
import { mergeSessions, resumesAt } from "./session.js";
import { currentToken, type Token } from "./token.js";

export interface ClientOptions {
  /** The bearer token sent with every call. If it is a function, a call whose token is refused asks once more, and a watch that has begun goes on asking for `retryForMs`. */
  token: Token;
  /** How long a failing call is tried again: 30 seconds unless given, and five minutes at most. */
  retryForMs?: number;
  /** The limit on the wait for each answer, and on each pause within one: 30 seconds unless given, two minutes at most for a write that may have been made already, and seven for any write in a browser. */
  timeoutMs?: number;
  /** Replaces the global fetch, for instance with one that trusts the cluster's authority. */
  fetch?: typeof fetch;
}

export interface Call {
  method: string;
  path: string;
  body?: string | Uint8Array;
  headers?: Record<string, string | undefined>;
  signal?: AbortSignal;
  /** How long the replica is asked to wait, which counts against no limit. */
  heldMs?: number;
  /** Its answer has no body. */
  noContent?: boolean;
  /** Its answer is not JSON. */
  textual?: boolean;
  /** It changes no record, and may be repeated freely. */
  harmless?: boolean;
}

/** The calls that are POSTs and write nothing. */
export const [readPath, queryPath, validatePath] = ["/v1/read", "/v1/query", "/v1/validate"];

// A replica remembers an idempotency key for ten minutes. Retrying for half of
// that leaves room for a last attempt that is slow to arrive.
const retryForMaxMs = 300_000;

// An attempt that repeats a write in doubt must end within the other half, whatever the timeout.
const repeatMaxMs = 120_000;

// A quiet watch carries a comment every 15 seconds, so a longer silence is a dead connection.
const streamSilenceMs = 45_000;

// An attempt looks at the clock this often, which is sooner than a network comes back after a sleep.
const clockCheckMs = 50;

/**
 * Returns a function that says how much of ms is left, by whichever clock has less. The monotonic one stands
 * still while a tablet sleeps, as the replica's ten minutes do not, and the wall clock can be set back.
 */
function countdown(ms: number): () => number {
  const [wall, monotonic] = [Date.now(), performance.now()];
  return () => ms - Math.max(Date.now() - wall, performance.now() - monotonic);
}

export function worthRetrying(error: unknown): error is DepotError {
  if (!(error instanceof DepotError)) return false;
  const { code, status } = error;
  // A redirect, or a proxy's refusal of this very request, would only come again.
  if (code === "unreachable") return status < 300 || status >= 500 || [404, 408, 429].includes(status);
  return status >= 500 && code !== "undecodable";
}

/** Returns a wait with jitter, so that clients refused together do not return together. */
export function backoff(failures: number, error: DepotError): number {
  return error.retryAfterMs + (Math.min(25 * 2 ** failures, 2000) * (1 + Math.random())) / 2;
}

/** Waits for ms, or until the signal aborts. */
export function sleep(ms: number, signal?: AbortSignal): Promise<void> {
  return new Promise((resolve) => {
    const wake = () => {
      clearTimeout(timer);
      signal?.removeEventListener("abort", wake);
      resolve();
    };
    const timer = setTimeout(wake, signal?.aborted ? 0 : ms);
    signal?.addEventListener("abort", wake);
  });
}

/** Only the replica's own refusal shows that a write was not made. fetch does not say whether a request left. */
function mayHaveLanded(error: DepotError): boolean {
  return error.code === "unreachable" || (error.status >= 500 && error.status !== 503);
}

const inBrowser = () => "document" in globalThis || "WorkerGlobalScope" in globalThis;

/** Returns how long an attempt at a write may last, if no repeat is to outlast its key. A browser may repeat even the first. */
function writeMaxMs(mayBeMade: boolean): number {
  if (mayBeMade) return repeatMaxMs;
  return inBrowser() ? retryForMaxMs + repeatMaxMs : Infinity;
}

/** The application gave no token, so the request never left. */
class NoToken extends DepotError {}

/**
 * A proxy or a browser sends a request again by itself if its connection closes, and the replica can make some refusals
 * without looking for the first. It marks those, but release 1.0 does not, so in a browser they are known by their codes too.
 */
function mayHideRepeat(error: DepotError): boolean {
  return marked.has(error) || (inBrowser() && (error.status === 503 || ["session_lost", "unauthenticated", "member_removed"].includes(error.code)));
}

/** crypto.randomUUID is missing from pages that are served over plain HTTP. */
export function randomKey(): string {
  return Array.from(crypto.getRandomValues(new Uint32Array(4)), (n) => n.toString(36)).join("-");
}

/** How long a first write waits for a session. */
const sessionWaitMs = 5_000;

type SystemError = Error & { code?: string };

/** Returns an error and its causes. Node's fetch says only "fetch failed", and keeps the reason in those. */
function causes(thrown: unknown): SystemError[] {
  const chain: SystemError[] = [];
  for (let error = thrown; error instanceof Error && !chain.includes(error); error = error.cause) chain.push(error);
  return chain;
}

/** The failure of a host with several addresses has no message of its own. */
function describe(error: Error): string {
  return error instanceof AggregateError ? error.errors.map(describe).join(", ") : error.message;
}

// Node's codes for a certificate that fails its check, which comes before any request is sent.
const certificateCode = /CERT|UNABLE_TO_VERIFY_LEAF_SIGNATURE|INVALID_CA|INVALID_PURPOSE|HOSTNAME_MISMATCH/;

/** Refuses what fetch cannot send, with an error that says that nothing was. It never shows a token. */
function checkHeaders(headers: Record<string, string>): void {
  for (const [name, value] of Object.entries(headers)) {
    if (/[^\t\x20-\x7e\x80-\xff]/.test(value ?? "")) {
      throw new DepotError("bad_request", `the header ${name} cannot hold a control character, or one beyond Latin-1`);
    }
  }
}

/** Reads a body, and reports each piece as it arrives. */
async function readText(response: Response, arrived: () => void): Promise<string> {
  const [reader, decoder] = [response.body?.getReader(), new TextDecoder()];
  for (let text = ""; ; arrived()) {
    const piece = (await reader?.read())?.value;
    if (!piece) return text + decoder.decode();
    text += decoder.decode(piece, { stream: true });
  }
}

/** Checks a member's address, and returns it with no slash at its end. */
export function baseUrl(url: string): string {
  if (!/^https?:\/\/[^/]/.test(url)) throw new TypeError(`"${url}" is not a URL like http://127.0.0.1:7400`);
  return url.replace(/\/+$/, "");
}

export class Transport {
  session = "";
  behind?: number;
  readonly #url: string;
  readonly #options: ClientOptions;

  constructor(url: string, options: ClientOptions) {
    this.#url = baseUrl(url);
    this.#options = options;
  }

  get retryForMs(): number {
    return Math.min(this.#options.retryForMs ?? 30_000, retryForMaxMs);
  }

  /** Returns whether asking for a token again could cure an error. */
  mayRenew(error: DepotError): boolean {
    return typeof this.#options.token === "function" && error.code === "unauthenticated";
  }

  /** Sends a request until it is answered, refused for good, or out of time. */
  async call(call: Call): Promise<{ data: any; text: string; headers: Headers }> {
    const key = call.harmless || call.method === "GET" || [readPath, queryPath, validatePath].includes(call.path) ? undefined : call.headers?.["Idempotency-Key"] || randomKey();
    const drawn = key && !call.headers?.["Idempotency-Key"];
    const headers = { ...call.headers, "Idempotency-Key": key, "Idempotency-First-Attempt": drawn ? this.#firstAttempt() : undefined };
    call = { ...call, headers };
    call.signal?.throwIfAborted();
    const heldMs = Math.max(call.heldMs ?? 0, 0);
    const left = countdown(heldMs + this.retryForMs);
    for (let failures = 0, inDoubt = false, hidden = false, renewed = false; ; failures++) {
      if (drawn && !inDoubt && !hidden && !headers["Idempotency-First-Attempt"]) {
        await this.#askForSession(call.signal);
        headers["Idempotency-First-Attempt"] = this.#firstAttempt();
      }
      try {
        return await this.#attempt(call, heldMs + Math.min(this.#options.timeoutMs ?? 30_000, key ? writeMaxMs(inDoubt || hidden) : Infinity));
      } catch (thrown) {
        const error = this.#explain(thrown);
        inDoubt ||= mayHaveLanded(error); // a refusal speaks only for its own attempt, so doubt is never cleared
        if (!(error instanceof NoToken)) hidden = mayHideRepeat(error); // only the replica can look for the key
        if (inDoubt) headers["Idempotency-First-Attempt"] = undefined;
        const wait = backoff(failures, error);
        const renew: boolean = !renewed && this.mayRenew(error);
        renewed ||= renew;
        if ((renew || worthRetrying(error)) && wait < left()) {
          await sleep(wait, call.signal);
          if (!call.signal?.aborted && left() > 0) continue;
        }
        if (key && (inDoubt || hidden)) throw new OutcomeUnknown(error, key);
        call.signal?.throwIfAborted();
        throw error;
      }
    }
  }

  /**
   * Returns what can be said of a new key. A browser may send a request again by itself, so that is only that the key is
   * newer than the session. Node's own fetch repeats nothing, so there a client that has no session yet can give its word.
   */
  #firstAttempt(): string | undefined {
    return this.session || (inBrowser() || this.#options.fetch ? undefined : "true");
  }

  /** If this fails, the write goes unmarked. Its own answer then says what is wrong, if anything is. */
  async #askForSession(signal?: AbortSignal): Promise<void> {
    const timeoutMs = Math.min(this.#options.timeoutMs ?? Infinity, sessionWaitMs);
    await this.#attempt({ method: "GET", path: "/v1/status?session=true", signal }, timeoutMs).catch(() => {});
    signal?.throwIfAborted();
  }

  /** Makes one attempt. A timer stands still while a tablet sleeps, so it would let a connection that is made after that carry the write. */
  async #attempt(call: Call, timeoutMs: number) {
    const limit = new AbortController();
    let left = countdown(timeoutMs);
    const clock = setInterval(() => left() > 0 || limit.abort(new Error("the attempt timed out")), clockCheckMs);
    if (call.heldMs && inBrowser()) offerRoom(this.#url, limit.signal); // it holds a connection as a watch does
    try {
      const response = await this.#send(call, limit.signal);
      const text = await readText(response, () => (left = countdown(timeoutMs)));
      return { data: call.textual || (response.status === 204 && call.noContent) ? {} : JSON.parse(text), text, headers: response.headers };
    } finally {
      clearInterval(clock);
      limit.abort();
    }
  }

  /** Yields a stream's whole lines. It ends only by throwing. */
  async *lines(call: Call): AsyncGenerator<string> {
    const hangUp = new AbortController();
    const unlessSilent = async <T>(next: Promise<T>) => {
      const timer = setTimeout(() => hangUp.abort(), streamSilenceMs);
      return next.finally(() => clearTimeout(timer));
    };
    try {
      const response = await unlessSilent(this.#send(call, hangUp.signal));
      // It makes room only between events, or one that is slow to arrive might never be finished.
      // Nor does it after a change whose ID would resume no further on: it would be sent the same changes again.
      const began = resumesAt(call.headers?.["Last-Event-ID"] ?? "");
      let [inEvent, asked, isChange, hasMoved] = [false, false, false, true];
      const makeRoom = () => {
        asked = true;
        if (!inEvent && (hasMoved || !isChange)) hangUp.abort();
      };
      if (inBrowser()) offerRoom(this.#url, hangUp.signal, makeRoom);
      const reader = response.body!.pipeThrough(new TextDecoderStream()).getReader();
      for (let rest = ""; ; ) {
        const { value, done } = await unlessSilent(reader.read());
        if (done) throw new Error("the stream ended");
        const lines = value.split("\n");
        lines[0] = rest + lines[0];
        rest = lines.pop()!;
        for (const line of lines) {
          inEvent = line !== "";
          if (line.startsWith("id: ")) hasMoved = resumesAt(line.slice("id: ".length)) !== began;
          else if (inEvent && !line.startsWith("data:")) isChange = line === "event: change";
          if (asked) makeRoom();
          yield line;
        }
        inEvent ||= rest !== "";
      }
    } catch (thrown) {
      call.signal?.throwIfAborted();
      throw this.#explain(thrown);
    } finally {
      hangUp.abort();
    }
  }

  /** Makes one attempt, and yields the answer and then its bytes as they arrive. */
  async *stream(call: Call): AsyncGenerator<Response | Uint8Array> {
    const hangUp = new AbortController();
    const unlessSilent = async <T>(next: Promise<T>) => {
      const timer = setTimeout(() => hangUp.abort(new Error("the attempt timed out")), this.#options.timeoutMs ?? 30_000);
      return next.finally(() => clearTimeout(timer));
    };
    try {
      const response = await unlessSilent(this.#send(call, hangUp.signal));
      yield response;
      const reader = response.body!.getReader();
      for (let next; !(next = await unlessSilent(reader.read())).done; ) yield next.value;
    } catch (thrown) {
      call.signal?.throwIfAborted();
      throw this.#explain(thrown);
    } finally {
      hangUp.abort();
    }
  }

  #explain(thrown: unknown): DepotError {
    if (thrown instanceof DepotError) return thrown;
    const chain = causes(thrown);
    const untrusted = chain.find((error) => certificateCode.test(error.code ?? ""));
    const error = untrusted
      ? new DepotError("untrusted", `the certificate of ${this.#url} is not trusted: ${untrusted.message}`)
      : new DepotError("unreachable", `no answer from ${this.#url}: ${chain.map(describe).join(": ") || thrown}`);
    return Object.assign(error, { cause: thrown });
  }

  async #askForToken(signal: AbortSignal): Promise<string> {
    try {
      return (await currentToken(this.#options.token, signal)).trim();
    } catch (cause) {
      throw Object.assign(new NoToken("unauthenticated", `cannot get a token: ${cause}`), { cause });
    }
  }

  async #send(call: Call, limit: AbortSignal): Promise<Response> {
    const signal = call.signal ? AbortSignal.any([call.signal, limit]) : limit;
    const token = typeof this.#options.token === "string" ? this.#options.token.trim() : await this.#askForToken(signal);
    const began = this.session;
    const headers = { Authorization: `Bearer ${token}`, "Depot-Session": began, ...call.headers };
    checkHeaders(headers);
    const answer = (this.#options.fetch ?? fetch)(this.#url + call.path, {
      method: call.method,
      body: call.body as BodyInit | undefined,
      headers: Object.entries(headers).filter(([, value]) => value),
      signal,
      redirect: "manual", // following one could read or write a different key
    });
    const response = await (inBrowser() ? askingForRoom(this.#url, answer) : answer);
    const [session, behind] = [response.headers.get("Depot-Session"), response.headers.get("Depot-Behind")];
    // A replica that has lost some keys gives one with a refusal too, so that it can take the next write.
    if (session) this.session = mergeSessions(this.session, began, session);
    if (!(await succeeded(call.method, call.path, response))) throw await problem(response);
    if (session) this.behind = behind === null ? undefined : Number(behind);
    return response;
  }
}
