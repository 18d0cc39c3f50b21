export type Json = null | boolean | number | string | Json[] | JsonObject;
export type JsonObject = { [name: string]: Json };

/** Where, by whom and when something was written. These decide nothing. */
export interface Accepted {
  member: string;
  author: string;
  time: string;
  /** When an edge saved it, by its own clock. `time` is then when a member entered it. */
  saved_at?: string;
}

/** One value that nothing has overwritten. `text` is set if the bytes are UTF-8. */
export interface Sibling extends Accepted {
  dot: string;
  bytes: Uint8Array;
  text?: string;
}

/** A key's values: none if it has no value, and several if it was edited concurrently. */
export interface Item {
  key: string;
  context: string;
  siblings: Sibling[];
  /** The context has seen only the first of the siblings, so a write with it leaves some. */
  partial: boolean;
  etag?: string;
}

/** A field with different concurrent values. The path is a JSON pointer. */
export interface Conflict {
  path: string;
  values: (Accepted & { value: Json })[];
}

/** A document. `doc` is null if there is none, and leaves out the fields in `conflicts`. */
export interface Document {
  key: string;
  context: string;
  doc: JsonObject | null;
  conflicts: Conflict[];
  /** Concurrent patches have made it too large to read at once, and some of them are left out. */
  partial: boolean;
  /** The paths of the fields that its schemas require and that it lacks, as after a delete that met a patch. */
  missing?: string[];
  /** It has been signed, and its field `_seal` is the hash of what was. */
  sealed?: boolean;
  /** An edit that the signer had not seen has changed it since. */
  amended?: boolean;
  /** It holds a number of 2^53 or more, such as a large count, which JavaScript may have rounded. */
  rounded: boolean;
  etag?: string;
}

/** The documents and values of one moment, in the order asked, missing ones included. */
export interface Records {
  docs: Document[];
  values: Item[];
}

/** A write that is on the replica's disk. Its context has seen it, and nothing concurrent. */
export interface Written {
  context: string;
  dot?: string;
  /** How many values a put left. More than one is a conflict. */
  siblings?: number;
  /** How many disks are known to hold it. */
  copies: number;
}

/** One report from a watch. To mirror a prefix, scan it at "ready" and at each "reset". */
export type WatchEvent<T> = { kind: "ready" | "reset"; id: string } | { kind: "change"; id: string; record: T };

/** One edit from the feed, as the API spells it. */
export interface Change extends Accepted {
  key: string;
  dot: string;
  op: string;
  value?: Json;
  value_base64?: string;
  /** Shared by the edits that were made as one. No page splits those. */
  batch: string;
  /** With `includeDocs`, these are as in the {@link Document} that was edited, as it is now. */
  doc?: JsonObject | null;
  conflicts?: Conflict[];
  partial?: boolean;
  /** The document did not fit in the page, or cannot be decoded. Read it by itself. */
  doc_omitted?: boolean;
  /** As for a {@link Document}. */
  rounded: boolean;
}

/** A page of the feed. Ask again from `next`: at once if there is `more`, and otherwise with a `waitMs`. */
export interface Changes {
  changes: Change[];
  next: string;
  more: boolean;
  /** On a page from the start, if the replica has had edits that its feed no longer has: about when the feed now begins. */
  gone_before?: string;
}

/** What the replica must hold for an op's key. If it does not, the whole batch fails with "precondition_failed". */
export interface Condition {
  /** The record with that `etag`. The op then needs no context to replace it. */
  ifMatch?: string;
  /** Nothing. */
  ifAbsent?: boolean;
}

/** One write in a batch. */
export type Op = Condition & Write;

type Write =
  | { op: "put"; key: string; value: string | Uint8Array; context?: string }
  | { op: "patch"; key: string; patch: JsonObject; context?: string }
  | { op: "put_file"; key: string; upload: string; sha256?: string; type?: string; context?: string }
  | { op: "delete" | "delete_doc" | "delete_file"; key: string; context?: string };
