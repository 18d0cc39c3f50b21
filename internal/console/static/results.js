// One query's documents and their count, and what to do if no index is ready for it.
import { clock, count, number } from "./format.js";
import { Declare, Progress } from "./indexes.js";
import { ask, describe, pageItems } from "./query.js";
import { FieldTable } from "./table.js";
import { html, Problem, sleep, useState, useTask } from "./ui.js";

// A scan rests between its parts, which may each read 50,000 documents.
const scanRestMs = 250;

// A search that one call to an index has answered is cheap, and is asked again this often.
const followEveryMs = 3000;

const unbegun = { items: [], listed: {}, counted: {}, total: 0 };

// listMore returns the search with its next documents. If no index is ready, it keeps that refusal, and scans.
async function listMore(api, query, search, limit, signal) {
  try {
    const { items, next } = await ask(
      api,
      query,
      { limit, after: search.listed.next, scan: Boolean(search.refusal) },
      signal,
    );
    return {
      ...search,
      items: [...search.items, ...items],
      listed: { next, done: !next, short: items.length < limit },
    };
  } catch (refusal) {
    if (search.refusal || search.listed.next || !["no_index", "index_building"].includes(refusal.code)) throw refusal;
    return listMore(api, query, { ...search, refusal }, limit, signal);
  }
}

async function countMore(api, query, search, signal) {
  const { count, next, index } = await ask(api, query, { count: true, scan: true, after: search.counted.next }, signal);
  return { ...search, total: search.total + count, counted: { next, done: !next, slow: !index } };
}

// useResults gathers the wanted documents, and then their count. A scan goes past its first part only while `persistent`.
function useResults(api, query, wanted, persistent, run) {
  const [held, setHeld] = useState(unbegun);
  const search = held.run === run ? held : { ...unbegun, run, began: new Date() };
  const { items, listed, counted, refusal, error } = search;
  const lacksItems = !listed.done && items.length < wanted;
  const unfinished = !error && (lacksItems || !(listed.done || counted.done));
  const slow = lacksItems ? refusal && listed.short : counted.slow;
  const working = unfinished && (persistent || !slow);
  useTask(
    async (signal) => {
      if (!working) return;
      if (slow) await sleep(scanRestMs);
      const step = lacksItems
        ? listMore(api, query, search, Math.min(wanted - items.length, 10 * pageItems), signal)
        : countMore(api, query, search, signal);
      const next = await step.catch((error) => ({ ...search, error }));
      if (!signal.aborted) setHeld(next);
    },
    [held, run, working],
  );
  return { ...held, working, paused: unfinished && !working }; // the last run is shown until the next has an answer
}

export function Results({ api, query, route, indexes, listing }) {
  const [wanted, setWanted] = useState(pageItems);
  const [persistent, setPersistent] = useState(false);
  const [retries, setRetries] = useState(0);
  const retry = () => setRetries(retries + 1);
  const run = [listing, retries, ...indexes.map(({ name, state }) => name + state)].join();
  const { items, listed, counted, total, refusal, error, working, paused, began } = useResults(
    api,
    query,
    wanted,
    persistent,
    run,
  );
  const follows = listed.done && !refusal && !error && items.length <= pageItems;
  useTask(
    async (signal) => {
      if (!follows) return;
      await sleep(followEveryMs);
      if (!signal.aborted) setRetries((n) => n + 1);
    },
    [began, follows],
  );

  const found = listed.done ? items.length : Math.max(total, items.length);
  const whole = listed.done || counted.done;
  const begun = whole || listed.next;
  const building = refusal?.index && indexes.find(({ name }) => name === refusal.index);
  return html`
    <p class="found" role="status">
      <b>${begun ? `${count(found, "document")}${whole ? "" : " so far"}` : error ? "No answer" : "Looking…"}</b>
      ${(query.under || query.where.length > 0) && html` <span class="quiet">whose ${describe(query)}</span>`}
    </p>
    ${
      begun &&
      !follows &&
      !error &&
      html`<p class="bar quiet age">As of ${clock(began)}. <button class="plain" onClick=${retry}>Refresh</button></p>`
    }
    ${
      refusal?.declare &&
      html`<div class="notice info unindexed">
        <p>No index serves this search, so it reads the documents one by one. Among millions, that takes minutes.</p>
        <${Declare} api=${api} index=${refusal.declare} onDeclared=${retry} />
      </div>`
    }
    ${
      refusal?.index &&
      html`<div class="notice info unindexed">
        <p>The index ${refusal.index} is being built, and this search will use it once it is ready. Meanwhile it reads the documents one by one.</p>
        ${building && html`<${Progress} index=${building} />`}
      </div>`
    }
    ${
      (paused || (working && persistent)) &&
      html`<p class="notice warning bar unread">
        <span>Not every document has been read yet, so there may be more.</span>
        <button onClick=${() => setPersistent(paused)}>${paused ? "Keep looking" : "Stop"}</button>
      </p>`
    }
    ${items.length > 0 && html`<${FieldTable} items=${items} query=${query} route=${route} />`}
    <${Problem} error=${error?.code === "position_gone" ? { message: "This list is too old to go on with." } : error} />
    <div class="bar more">
      ${error && html`<button onClick=${retry}>Search again</button>`}
      ${
        !error &&
        listed.next &&
        items.length >= wanted &&
        !(counted.done && total === items.length) &&
        html`<span class="quiet">Showing the first ${number(items.length)}.</span>
          <button onClick=${() => setWanted(wanted + pageItems)}>Show more</button>`
      }
    </div>`;
}
