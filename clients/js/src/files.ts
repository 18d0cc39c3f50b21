// Files: their records, and the sending of their bytes.
import type { ReadOptions, WriteOptions } from "./client.js";
import { DepotError } from "./errors.js";
import type { Accepted } from "./records.js";
import { randomKey, type Transport } from "./transport.js";
import { bytesOf, wellFormed } from "./values.js";

/** One save of a file. Its record is at every member, and its bytes are at a few. */
export interface FileSibling extends Accepted {
  dot: string;
  /** It is new with each save. */
  id: string;
  size: number;
  sha256: string;
  type: string;
  /** The member that answered has the bytes, and needs no link to give them. */
  here: boolean;
  /** It has seen this sibling and no other. A key that has over 32 gives none. */
  context?: string;
}

/** A file's key: it has no siblings if there is no such file, and several after concurrent saves. */
export interface FileItem {
  key: string;
  context: string;
  siblings: FileSibling[];
  etag?: string;
}

/** A Blob, such as a browser's File, or a stream of bytes, such as Node's createReadStream gives. */
export type FileSource = Uint8Array | Blob | ReadableStream<Uint8Array> | AsyncIterable<Uint8Array>;

export interface UploadOptions extends ReadOptions {
  /** Where the file is to be saved. With it the member refuses at once what it would otherwise refuse at the end. */
  key?: string;
  /** Is told how many bytes are on the member's disk. */
  progress?: (bytes: number) => void;
}

export interface PutFileOptions extends WriteOptions, Pick<UploadOptions, "progress"> {
  /** The media type: a Blob's own, or else application/octet-stream, unless given. */
  type?: string;
}

/** Bytes that one member holds for their sender, for a week. Spread it into a "put_file" op, which uses it up. */
export interface Upload {
  upload: string;
  sha256: string;
}

/** Puts the key in the query, which proxies pass on as it is. */
export function filePath(key: string): string {
  if (typeof key !== "string") throw new DepotError("bad_key", "the key is not a string");
  return `/v1/files/?key=${encodeURIComponent(wellFormed(key, "the key", "bad_key"))}`;
}

/** A file of up to this size is saved in one call, as a value is. */
export const smallFileBytes = 1 << 20;
/** This much of a larger one is held in memory, and sent in one call. */
const pieceBytes = 4 << 20;

async function* chunksOf(source: FileSource): AsyncGenerator<Uint8Array> {
  const stream = source instanceof Blob ? source.stream() : source;
  if (stream instanceof ReadableStream) {
    const reader = stream.getReader(); // not every browser can iterate over one
    try {
      for (let next = await reader.read(); !next.done; next = await reader.read()) yield bytesOf(next.value);
    } finally {
      reader.cancel().catch(() => {});
    }
  } else if (Symbol.asyncIterator in Object(stream)) {
    for await (const chunk of stream as AsyncIterable<Uint8Array>) yield bytesOf(chunk);
  } else if (typeof stream === "string") {
    throw new TypeError("a file is a Uint8Array, a Blob or a stream: a string could be a path or the contents");
  } else {
    yield bytesOf(stream as Uint8Array);
  }
}

/** Yields whole pieces, and then one that is short, or empty. */
export async function* piecesOf(source: FileSource): AsyncGenerator<Uint8Array> {
  let [piece, filled] = [new Uint8Array(0), 0];
  for await (let chunk of chunksOf(source)) {
    while (chunk.length > 0) {
      const taken = chunk.subarray(0, pieceBytes - filled);
      if (filled + taken.length > piece.length) {
        const grown = new Uint8Array(Math.min(Math.max(4 * filled, filled + taken.length), pieceBytes));
        grown.set(piece.subarray(0, filled));
        piece = grown;
      }
      piece.set(taken, filled);
      [chunk, filled] = [chunk.subarray(taken.length), filled + taken.length];
      if (filled === pieceBytes) {
        yield piece; // which has been sent by the time that the next is asked for
        filled = 0;
      }
    }
  }
  yield piece.subarray(0, filled);
}

interface Progress {
  received: number;
  sha256: string;
}

/** Sends a first piece, and then the rest. */
export async function upload(
  transport: Transport,
  first: Uint8Array,
  rest: AsyncGenerator<Uint8Array>,
  options: UploadOptions,
): Promise<Upload> {
  const name = randomKey();
  try {
    let has = await sendPiece(transport, name, 0, first, options);
    options.progress?.(has.received);
    for await (const piece of rest) {
      if (piece.length === 0) continue;
      has = await sendPiece(transport, name, has.received, piece, options);
      options.progress?.(has.received);
    }
    return { upload: name, sha256: has.sha256 };
  } catch (error) {
    await Promise.all([abandon(transport, name), rest.return(undefined)]);
    throw error;
  }
}

/** The member keeps whatever part of a piece arrives, so even a line too slow for a whole one gets it there. */
async function sendPiece(
  transport: Transport,
  name: string,
  began: number,
  piece: Uint8Array,
  { key, signal }: UploadOptions,
): Promise<Progress> {
  const [path, end] = [`/v1/uploads/${name}`, began + piece.length];
  const query = key === undefined ? "" : `?for=${encodeURIComponent(wellFormed(key, "the key", "bad_key"))}`;
  for (let first = began; ; ) {
    const headers = { "Content-Range": piece.length > 0 ? `bytes ${first}-${end - 1}/*` : undefined };
    const body = piece.subarray(first - began);
    try {
      return (await transport.call({ method: "PUT", path: path + query, body, headers, signal, harmless: true })).data;
    } catch (error) {
      if (!(error instanceof DepotError) || error.code !== "unreachable") throw error;
      const has: Progress | undefined = (await transport.call({ method: "GET", path, signal }).catch(() => {}))?.data;
      if (!has || has.received <= first) throw error;
      if (has.received >= end) return has;
      first = has.received;
    }
  }
}

/** Tries briefly to delete an upload. If that fails, the upload goes after a week. */
export async function abandon(transport: Transport, name: string): Promise<void> {
  const call = { method: "DELETE", path: `/v1/uploads/${name}`, noContent: true, harmless: true };
  await transport.call({ ...call, signal: AbortSignal.timeout(1000) }).catch(() => {});
}
