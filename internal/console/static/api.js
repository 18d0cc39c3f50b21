// The console's client of /v1: one token, pinned to the replica that served the page.
import { problemOf, succeeded } from "./answers.js";
import { readDocument } from "./fields.js";
import { compact, elements, fields } from "./json.js";
import { mergeSessions } from "./session.js";
import { root } from "./storage.js";

// answerPatienceMs outlasts the node's own deadline, so its verdict comes first.
const answerPatienceMs = 30_000;

// A depot remembers a write for ten minutes. Half of that leaves room for an attempt that is slow to arrive.
const resendForMs = 300_000;

// An attempt looks at the clock this often, which is sooner than a network comes back after a sleep.
const clockCheckMs = 50;

export class Refusal extends Error {
  constructor(code, detail, status, inDoubt) {
    super(detail);
    this.code = code;
    this.status = status;
    this.inDoubt = inDoubt; // the depot has not looked for an attempt that the browser may have repeated
  }
}

// A Write is one save or delete. Every attempt has the same idempotency key, so it is made once at most.
class Write {
  inDoubt = false; // an attempt may have been made; a later refusal speaks only for itself
  #id = crypto.getRandomValues(new Uint32Array(4)).join("-");
  #began = [Date.now(), performance.now()]; // one clock can be set back, and the other stands still during sleep

  // A browser may send a request again by itself, so no attempt can say more than that the key is newer than this session.
  constructor(client, op, session) {
    this.client = client;
    this.key = op.key;
    this.drawnAfter = session;
    this.body = JSON.stringify({ ops: [op] });
  }

  get forgotten() {
    return Math.max(Date.now() - this.#began[0], performance.now() - this.#began[1]) > resendForMs;
  }

  // settle is for when the user knows what came of the write.
  settle() {
    this.client.unsettled.delete(this);
  }

  async send() {
    if (this.forgotten) throw new Refusal("outcome_unknown", "It is too late to send this again: the depot might make it twice.");
    const headers = { "Idempotency-Key": this.#id, "Idempotency-First-Attempt": this.inDoubt ? "" : this.drawnAfter };
    const late = new AbortController(); // the tablet may also sleep while the connection is being made
    const clock = setInterval(() => this.forgotten && late.abort(), clockCheckMs);
    this.client.unsettled.add(this);
    try {
      await this.client.call("v1/batch", { method: "POST", body: this.body, headers, signal: late.signal });
      this.settle();
    } catch (error) {
      this.inDoubt ||= Boolean(error.inDoubt) || !(error.status < 500);
      if (!this.inDoubt) this.settle();
      throw error;
    } finally {
      clearInterval(clock);
    }
  }
}

// ofKey refuses a read of another key than was asked for, since a save would then go to that one.
function ofKey(key, item) {
  if (item.key !== key) throw new Refusal("bad_key", `The console asked for ${key}, and a proxy answered for ${item.key}.`);
  return item;
}

export class Client {
  behindSeconds = null; // as the last status gave them, if it said that the replica is behind
  unsettled = new Set(); // the writes that are on their way, or in doubt
  onSessionLost = () => {};
  #session = "";

  constructor(token, onUnauthenticated) {
    this.token = token;
    this.onUnauthenticated = onUnauthenticated;
  }

  async #send(path, options) {
    const headers = { Authorization: `Bearer ${this.token}`, ...options.headers };
    const began = this.#session;
    if (began) headers["Depot-Session"] = began;
    const response = await fetch(new URL(path, root), { ...options, headers, cache: "no-store" }).catch(() => {
      throw new Refusal("unreachable", "This depot is not answering.");
    });
    const session = response.headers.get("Depot-Session");
    if (session) this.#session = mergeSessions(this.#session, began, session);
    if (path === "v1/status") this.behindSeconds = response.headers.get("Depot-Behind");
    if (await succeeded(options.method ?? "GET", path, response)) return response;
    const problem = await problemOf(response);
    if (!problem) throw new Refusal("unreachable", `This depot is not answering. Something else answered ${response.status} in its place.`, response.status, true);
    const refusal = new Refusal(problem.code, `The depot answered ${response.status}: ${problem.detail ?? response.statusText}`, response.status, problem.in_doubt);
    Object.assign(refusal, { declare: problem.declare, index: problem.index }); // what a query lacks
    if (refusal.code === "unauthenticated") this.onUnauthenticated(this.#withDoubts(refusal));
    if (refusal.code === "session_lost") {
      this.#session = "";
      this.onSessionLost();
    }
    throw refusal;
  }

  // Signing out takes the record off the screen, and with it any notice that its write may have been made.
  #withDoubts(refusal) {
    const keys = new Set(Array.from(this.unsettled, (write) => write.key));
    if (keys.size === 0) return refusal;
    return new Refusal(refusal.code, `${refusal.message}. Your change to ${[...keys].join(", ")} may have been made: look before you make it again.`, refusal.status);
  }

  async #text(path, { signal, ...options } = {}) {
    const deadline = AbortSignal.timeout(answerPatienceMs);
    const response = await this.#send(path, { ...options, signal: signal ? AbortSignal.any([signal, deadline]) : deadline });
    return response.text();
  }

  async call(path, options) {
    return JSON.parse(await this.#text(path, options));
  }

  // text reads JSON as text, so that no number is rounded.
  async text(path, signal) {
    return this.#text(path, { signal });
  }

  // post is text for a call that has a body, and writes nothing.
  async post(path, body, signal) {
    return this.#text(path, { method: "POST", body, signal });
  }

  // stream returns an answer whose body may take any time to read.
  stream(path, options = {}) {
    return this.#send(path, options);
  }

  // writeOf returns the Write of one op of a batch.
  writeOf(op) {
    return new Write(this, op, this.#session);
  }

  // scan lists values, or documents if docs is set.
  async scan({ docs, ...query }, signal) {
    if (!docs) return this.call("v1/kv?" + new URLSearchParams(query), { signal });
    const page = fields(compact(await this.#text("v1/docs?" + new URLSearchParams(query), { signal })));
    return { items: elements(page.get("items")).map(readDocument), next: page.has("next") ? JSON.parse(page.get("next")) : undefined };
  }

  // query takes and returns JSON as text, so that no number is rounded.
  async query(body, signal) {
    return this.#text("v1/query", { method: "POST", body, signal });
  }

  // setIndex declares an index, or deletes it if there is no declaration.
  async setIndex(name, declaration) {
    await this.#text(`v1/indexes/${encodeURIComponent(name)}`, { method: declaration ? "PUT" : "DELETE", body: JSON.stringify(declaration) });
    // A delete's answer is a bare 204, which a proxy could have sent.
    if (!declaration && (await this.call("v1/indexes")).indexes.some((index) => index.name === name)) {
      throw new Refusal("unreachable", `The index ${name} is still there. Something else may have answered in this depot's place.`);
    }
  }

  // A key goes in the query, since a browser or a proxy may tidy a path: wagon//7 would become wagon/7.
  async get(key, signal) {
    return ofKey(key, await this.call(`v1/kv/?key=${encodeURIComponent(key)}`, { signal }));
  }

  async getDocument(key, signal) {
    return ofKey(key, readDocument(await this.#text(`v1/docs/?key=${encodeURIComponent(key)}&sources=true`, { signal })));
  }

  // newWrite returns the Write that replaces what item had seen, with value or with nothing. That has a sibling's shape, and for a document holds a patch.
  newWrite({ key, context, siblings }, value) {
    const [save, remove] = siblings ? ["put", "delete"] : ["patch", "delete_doc"];
    return new Write(this, { op: value ? save : remove, key, context, value: value?.value, value_base64: value?.value_base64 }, this.#session);
  }

  // watch yields {name, data} for each event. EventSource will not do: it cannot send a token.
  async *watch(prefix, docs, signal) {
    const response = await this.#send("v1/watch?" + new URLSearchParams({ prefix, docs }), { signal });
    const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
    try {
      for (let rest = "", chunk; !(chunk = await reader.read()).done; ) {
        const events = (rest + chunk.value).split("\n\n");
        rest = events.pop();
        for (const event of events) {
          const field = (name) => event.split("\n").find((line) => line.startsWith(name))?.slice(name.length);
          yield { name: field("event: "), data: field("data: ") ?? "" };
        }
      }
    } finally {
      reader.cancel().catch(() => {});
    }
  }
}
