// Makes each generated call at a member, an edge and the tablet, under a prefix of each one's own, and compares the answers.
import { Client } from "depot-ledger";

const sorted = (values) => values.map((value) => JSON.stringify(value)).sort();

/** Leaves out what rightly differs between sites: contexts, tags, dots, times and the order of siblings. */
function plain({ doc, conflicts, siblings }) {
  if (siblings) return sorted(siblings.map(({ text }) => text));
  return [doc, conflicts.map(({ path, values }) => [path, sorted(values.map(({ value }) => value))])];
}

class Site {
  /** By key: what its reads and writes have returned. */
  answers = {};
  keyed = [];

  constructor(calls, prefix) {
    Object.assign(this, { calls, prefix });
  }

  #note(key, answer) {
    this.answers[key] = [answer, ...(this.answers[key] ?? [])];
    return answer;
  }

  async read({ Key, Doc }) {
    return plain(this.#note(Key, await this.calls[Doc ? "getDoc" : "get"](this.prefix + Key)));
  }

  #op({ Key, Doc, Text, Context, IfMatch, IfAbsent }) {
    const answers = this.answers[Key] ?? [];
    // Whether a tag returns when a record does differs between sites, so only the last read's is used.
    const etag = answers.find((answer) => "key" in answer)?.etag;
    const op = { key: this.prefix + Key, context: answers[Context]?.context, ifAbsent: IfAbsent };
    if (IfMatch) op.ifMatch = etag ?? "*";
    // A tag stands in for an empty context. Whether a member's read of a deleted key gives one depends on when it trims.
    if (IfMatch && answers[Context]?.key && !answers[Context].etag) op.context = undefined;
    if (Text === "") return { ...op, op: Doc ? "delete_doc" : "delete" };
    return Doc ? { ...op, op: "patch", patch: JSON.parse(Text) } : { ...op, op: "put", value: Text };
  }

  async write({ Ops }) {
    const call = [Ops.map((op) => this.#op(op)), { idempotencyKey: this.prefix + this.keyed.length }];
    const written = await this.calls.batch(...call);
    this.keyed.push({ call, dot: written[0].dot });
    return written.map((answer, i) => this.#note(Ops[i].Key, answer).siblings ?? 0);
  }

  async repeat({ Context }) {
    const first = this.keyed.at(-1 - Context);
    return first && (await this.calls.batch(...first.call))[0].dot === first.dot;
  }

  async scan({ Doc }) {
    const records = await Array.fromAsync(this.calls[Doc ? "scanDocs" : "scan"]({ prefix: `${this.prefix}k` }));
    return records.map((record) => [record.key.slice(this.prefix.length), plain(record)]);
  }
}

/** Returns a function that plays some steps of one history. Each of `at` has a URL and a token. */
export function begin(history, at) {
  const [york, edge, leeds] = at.map(([url, token]) => new Client(url, { token }));
  const sites = [york, edge, tablet].map((calls, i) => new Site(calls, `${P}${history}/${i}/`));
  const offices = sites.map(({ prefix }) => new Site(leeds, prefix));
  let marks = 0;
  /** Waits until one site has all that another has written. */
  const follow = async (from, to) => {
    const mark = `${from.prefix}mark/${marks++}`;
    await from.calls.flush?.();
    await from.calls.put(mark, "");
    await eventually(async () => (await to.calls.get(mark)).siblings.length, 1);
  };
  return async (steps) => {
    const outcomes = [];
    for (const step of steps) {
      if (step.Call === "level") {
        await Promise.all(sites.map((site, i) => follow(site, offices[i]).then(() => follow(offices[i], site))));
        continue;
      }
      const play = (site) => site[step.Call](step).catch((error) => error.code ?? Promise.reject(error));
      const answers = await Promise.all((step.Office ? offices : sites).map(play));
      same([answers, step.Ops ?? step], [answers.map(() => answers[0]), step.Ops ?? step]);
      outcomes.push(typeof answers[0] === "string" ? answers[0] : step.Call);
    }
    return outcomes;
  };
}
