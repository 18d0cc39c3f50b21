export { Client } from "./client.js";
export type { ChangesOptions, ReadOptions, ScanOptions, WatchOptions, WriteOptions } from "./client.js";
export { DepotError, OutcomeUnknown } from "./errors.js";
export { inc, max, min } from "./patch.js";
export type { Group, Index, IndexSpec, Operators, QueryOptions, Scalar, Selection } from "./queries.js";
export type * from "./records.js";
export { Tablet } from "./tablet/tablet.js";
export type { PendingSave, TabletOptions, TabletSettings, TabletStatus } from "./tablet/tablet.js";
export type { ClientOptions } from "./transport.js";
