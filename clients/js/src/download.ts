// A file's bytes as a stream that outlasts broken connections.
import { decodeBase64 } from "./base64.js";
import { DepotError } from "./errors.js";
import { backoff, sleep, type Transport, worthRetrying } from "./transport.js";

/** What to read of a file. With none of these, it is the whole of the key's only file. */
export interface FilePart {
  /** Chooses among siblings, which otherwise throw "conflict". */
  id?: string;
  offset?: number;
  length?: number;
  signal?: AbortSignal;
}

/** A file that is being read. Read its body to the end, or cancel that. */
export interface Download {
  id: string;
  /** Of the whole file. */
  size: number;
  sha256: string;
  type: string;
  /** It has seen this file, and no sibling of it. */
  context: string;
  /** It goes on from where a connection broke, and fails rather than end early. */
  body: ReadableStream<Uint8Array>;
  /** Reads the body into memory. */
  bytes(): Promise<Uint8Array>;
}

type Description = Omit<Download, "body" | "bytes">;

export async function download(transport: Transport, path: string, part: FilePart): Promise<Download> {
  const { offset = 0, length = Number.POSITIVE_INFINITY } = part;
  if (!Number.isSafeInteger(offset) || offset < 0 || !(length > 0) || Math.floor(length) !== length) {
    throw new TypeError("the offset must be a whole number, and a length one above zero");
  }
  const reader = new Reader(transport, path, part, offset, offset + length);
  const chunks = reader.chunks();
  let first: IteratorResult<Uint8Array> | undefined = await chunks.next(); // which throws any refusal now
  const body = new ReadableStream<Uint8Array>({
    async pull(controller) {
      const next = first ?? (await chunks.next());
      first = undefined;
      if (next.done) controller.close();
      else controller.enqueue(next.value);
    },
    cancel: () => reader.hangUp.abort(),
  });
  const file = reader.file as Description;
  const bytes = async (): Promise<Uint8Array> => {
    const [all, from] = [new Uint8Array(Math.max(Math.min(length, file.size - offset), 0)), body.getReader()];
    for (let at = 0, next = await from.read(); !next.done; at += next.value.length, next = await from.read()) {
      all.set(next.value, at);
    }
    return all;
  };
  return { ...file, body, bytes };
}

class Reader {
  file?: Description;
  readonly hangUp = new AbortController();
  readonly signal: AbortSignal;

  /** It has yet to give the bytes from offset up to end. */
  constructor(
    readonly transport: Transport,
    readonly path: string,
    readonly part: FilePart,
    private offset: number,
    private end: number,
  ) {
    this.signal = part.signal ? AbortSignal.any([part.signal, this.hangUp.signal]) : this.hangUp.signal;
  }

  async *chunks(): AsyncGenerator<Uint8Array> {
    for (let failures = 0, renewed = false, failedAt = 0; ; failures++) {
      try {
        for await (const chunk of this.attempt()) {
          [failures, renewed] = [0, false];
          yield chunk;
        }
        return;
      } catch (error) {
        if (!(error instanceof DepotError)) throw error;
        if (failures === 0) failedAt = performance.now();
        const [wait, renew]: [number, boolean] = [
          backoff(failures, error),
          !renewed && this.transport.mayRenew(error),
        ];
        const late = performance.now() + wait - failedAt >= this.transport.retryForMs;
        if (late || !(renew || worthRetrying(error))) throw error;
        renewed ||= renew;
        await sleep(wait, this.signal);
      }
    }
  }

  private async *attempt(): AsyncGenerator<Uint8Array> {
    const id = this.file?.id ?? this.part.id?.toLowerCase();
    const path = id === undefined ? this.path : `${this.path}&id=${encodeURIComponent(id)}`;
    const last = Number.isFinite(this.end) ? this.end - 1 : "";
    const headers = { Range: this.offset > 0 || last !== "" ? `bytes=${this.offset}-${last}` : undefined };
    let at = 0;
    for await (const next of this.transport.stream({ method: "GET", path, headers, signal: this.signal })) {
      if (!(next instanceof Uint8Array)) {
        at = this.describe(next, id);
        continue;
      }
      const chunk = next.subarray(Math.max(this.offset - at, 0), Math.max(this.end - at, 0)); // a proxy may drop a Range
      [at, this.offset] = [at + next.length, this.offset + chunk.length];
      if (chunk.length > 0) yield chunk;
      if (this.offset >= this.end && this.end < (this.file as Description).size) return;
    }
    if (this.offset < this.end) throw new DepotError("unreachable", `the file broke off after ${this.offset} bytes`);
  }

  /** Takes in an answer's headers, and returns where its bytes begin. */
  private describe({ headers, status }: Response, asked?: string): number {
    const digest = /^sha-256=:(\S{44}):$/.exec(headers.get("Repr-Digest") ?? "")?.[1];
    const first = status === 206 ? Number(/^bytes (\d+)-/.exec(headers.get("Content-Range") ?? "")?.[1]) : 0;
    const [id, size] = [headers.get("Depot-File-Id"), Number(headers.get("Depot-File-Size") ?? Number.NaN)];
    if (!digest || !id || id !== (asked ?? id) || !(size >= 0) || !(first <= this.offset)) {
      throw new DepotError("unreachable", "the answer is not the file", status);
    }
    const sha256 = Array.from(decodeBase64(digest), (byte) => byte.toString(16).padStart(2, "0")).join("");
    const [type, context] = [headers.get("Content-Type") ?? "", headers.get("Depot-Context") ?? ""];
    this.file ??= { id, size, sha256, type, context };
    this.end = Math.min(this.end, size);
    return first;
  }
}
