// The calls for roles, issuers, blocks, schemas and keepers.
import type { ReadOptions } from "./client.js";
import { DepotError } from "./errors.js";
import { namedPath } from "./queries.js";
import type { JsonObject } from "./records.js";
import { type Transport, validatePath } from "./transport.js";
import { encode } from "./wire.js";

export interface Role {
  name: string;
  /** A prefix may have a token's claim in braces, as in "stock/{depot}/". */
  grants: { prefix: string; rights: string[] }[];
}

export interface Issuer {
  name: string;
  /** A token's iss, exactly. */
  issuer: string;
  /** A token's aud must have this. */
  audience: string;
  jwks: { keys: object[] };
  /** A claim's name, or a JSON Pointer: "groups" unless given. */
  roles_claim?: string;
  /** Likewise, for the author: "sub" unless given. */
  name_claim?: string;
  /** The roles with the admin right that its tokens may have: none unless given. */
  admin_roles?: string[];
}

export interface Schema {
  name: string;
  prefix: string;
  /** A JSON Schema. */
  schema: object | boolean;
}

/** The members that keep the bytes of the files under a prefix. The longest prefix that covers a key holds. */
export interface Keepers {
  name: string;
  prefix?: string;
  members: string[];
  /** How many of them keep each file: two unless given. */
  copies?: number;
  /** How long a deleted file's bytes stay: "30d" unless given. */
  keep_deleted?: string;
}

/** A declaration as a replica has it. After concurrent changes it has every version, with null for a delete. */
export type Declared<T> = T & { concurrent?: (Omit<T, "name"> | null)[] };

/** Why a document does not meet a schema. */
export interface Finding {
  /** The document's place among those that were sent. */
  index: number;
  key: string;
  schema: string;
  /** A JSON Pointer. */
  path: string;
  detail: string;
}

function blockPath(person: string): string {
  // fetch would turn a name of only dots into another path.
  if (typeof person === "string" && /[^.]/.test(person)) return `/v1/blocks/${encodeURIComponent(person)}`;
  throw new DepotError("bad_request", `"${person}" is not a person's name`);
}

/** A part of the client. Every call but `validate` needs admin rights, and each put replaces any declaration of its name. */
export class AccessCalls {
  readonly #transport: Transport;

  constructor(transport: Transport) {
    this.#transport = transport;
  }

  putKeepers(keepers: Keepers, options?: ReadOptions): Promise<Keepers> {
    return this.#put("keepers", keepers, options);
  }

  keepers(options?: ReadOptions): Promise<Declared<Keepers>[]> {
    return this.#list("keepers", options);
  }

  deleteKeepers(name: string, options?: ReadOptions): Promise<void> {
    return this.#delete(namedPath("keepers", name), options);
  }

  putRole(role: Role, options?: ReadOptions): Promise<Role> {
    return this.#put("roles", role, options);
  }

  getRole(name: string, options?: ReadOptions): Promise<Declared<Role>> {
    return this.#get("roles", name, options);
  }

  roles(options?: ReadOptions): Promise<Declared<Role>[]> {
    return this.#list("roles", options);
  }

  async deleteRole(name: string, options?: ReadOptions): Promise<void> {
    await this.#delete(namedPath("roles", name), options);
  }

  putIssuer(issuer: Issuer, options?: ReadOptions): Promise<Issuer> {
    return this.#put("issuers", issuer, options);
  }

  getIssuer(name: string, options?: ReadOptions): Promise<Declared<Issuer>> {
    return this.#get("issuers", name, options);
  }

  issuers(options?: ReadOptions): Promise<Declared<Issuer>[]> {
    return this.#list("issuers", options);
  }

  async deleteIssuer(name: string, options?: ReadOptions): Promise<void> {
    await this.#delete(namedPath("issuers", name), options);
  }

  /** Refuses every provider's token that names a person, in upper or lower case. */
  async block(person: string, options?: ReadOptions): Promise<void> {
    await this.#transport.call({ method: "PUT", path: blockPath(person), signal: options?.signal });
  }

  async unblock(person: string, options?: ReadOptions): Promise<void> {
    await this.#delete(blockPath(person), options);
  }

  /** Lists the people who are shut out. */
  async blocks(options?: ReadOptions): Promise<string[]> {
    return (await this.#list<{ person: string }>("blocks", options)).map((block) => block.person);
  }

  putSchema(schema: Schema, options?: ReadOptions): Promise<Schema> {
    return this.#put("schemas", schema, options);
  }

  getSchema(name: string, options?: ReadOptions): Promise<Declared<Schema>> {
    return this.#get("schemas", name, options);
  }

  schemas(options?: ReadOptions): Promise<Declared<Schema>[]> {
    return this.#list("schemas", options);
  }

  async deleteSchema(name: string, options?: ReadOptions): Promise<void> {
    await this.#delete(namedPath("schemas", name), options);
  }

  /** Checks up to 1,000 whole documents against their keys' schemas, and writes nothing. Returns a finding for each invalid one. */
  async validate(docs: { key: string; doc: JsonObject }[], options?: ReadOptions): Promise<Finding[]> {
    const call = { method: "POST", path: validatePath, body: encode({ docs }), signal: options?.signal };
    return (await this.#transport.call(call)).data.invalid;
  }

  async #put<T extends { name: string }>(kind: string, body: T, options?: ReadOptions): Promise<T> {
    const call = { method: "PUT", path: namedPath(kind, body.name), body: encode(body), signal: options?.signal };
    return (await this.#transport.call(call)).data;
  }

  async #get<T>(kind: string, name: string, options?: ReadOptions): Promise<T> {
    return (await this.#transport.call({ method: "GET", path: namedPath(kind, name), signal: options?.signal })).data;
  }

  async #list<T>(kind: string, options?: ReadOptions): Promise<T[]> {
    return (await this.#transport.call({ method: "GET", path: `/v1/${kind}`, signal: options?.signal })).data[kind];
  }

  async #delete(path: string, options?: ReadOptions): Promise<void> {
    await this.#transport.call({ method: "DELETE", path, signal: options?.signal, noContent: true });
  }
}
