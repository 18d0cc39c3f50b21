// Documents, values and conflicts: a list of keys, beside the record that is open.
import { go, html, link, Problem, submitted, useState } from "./ui.js";
import { count, duration, excerpt } from "./format.js";
import { label } from "./fields.js";
import { isConflicted, useChanges, usePage } from "./listing.js";
import { Record } from "./record.js";

// Documents and values have keys of their own. The conflicts list both, each with its own place in the route.
const documents = { docs: true, title: "Documents", after: "afterDocument" }, values = { docs: false, title: "Values", after: "after" };
const spaces = { documents: [documents], records: [values], conflicts: [documents, values] };

export function Records({ api, route, status, onWritten }) {
  const { view, prefix = "", key } = route, conflicts = view === "conflicts";
  const docs = conflicts ? Boolean(route.docs) : view === "documents";
  const [live, setLive] = useState(false);
  const [listing, setListing] = useState(0); // counts the reasons to list again
  const [latest, setLatest] = useState(); // read of the open record, which is newer than a page
  const relist = () => setListing((n) => n + 1);
  const written = (item, value) => {
    relist();
    onWritten?.(item, value);
  };
  const list = (space) => {
    const query = { prefix, after: route[space.after] ?? "", conflicts, docs: space.docs };
    const place = { route, space, ...(space.docs === docs && { open: key, latest }) };
    return html`${conflicts && html`<h2>${space.title}</h2>`}
      ${live
        ? html`<${Changes} key=${[space.title, prefix].join("\n")} api=${api} place=${place} query=${query} />`
        : html`<${Page} key=${[space.title, prefix, query.after, listing].join("\n")} api=${api} place=${place} query=${query} />`}`;
  };
  return html`<div class="records">
    <section class="card" aria-label="Keys">
      <form class="bar" role="search" onSubmit=${submitted(({ prefix }) => { go({ view, prefix, key, docs: route.docs }); relist(); })}>
        <input key=${prefix} name="prefix" aria-label="Prefix" placeholder="Prefix, such as wagon/" defaultValue=${prefix} spellcheck=${false} autocomplete="off" />
        <button>List</button>
        <button type="button" aria-pressed=${live} onClick=${() => setLive(!live)}>Watch live</button>
      </form>
      ${conflicts && status && html`<${Tally} status=${status} />`}
      ${spaces[view].map(list)}
    </section>
    <section class="card record" aria-label="Record">
      ${key ? html`<${Record} key=${docs + key} api=${api} route=${route} docs=${docs} onRead=${setLatest} onWritten=${written} />` : html`<${Opener} route=${route} conflicts=${conflicts} />`}
    </section>
  </div>`;
}

// A member lists conflicts a little after it has them. A short lag is not worth a remark.
const lagUnremarkedSeconds = 5;

const Tally = ({ status: { conflicts, conflicts_lag_seconds: lag } }) => html`<p class="quiet tally">
  This depot counts ${count(conflicts, "record")} with a conflict.${lag > lagUnremarkedSeconds && ` Any from the last ${duration(lag)} may not be listed yet.`}</p>`;

const Opener = ({ route, conflicts }) => conflicts
  ? html`<div class="empty"><h2>Choose a conflict</h2>
      <p class="quiet">When two depots change one field of a document, or one plain value, without seeing each other's edit, both values are kept. Here you compare them and choose.</p>
    </div>`
  : html`<form class="empty" onSubmit=${submitted(({ key }) => go({ ...route, key }))}>
      <h2>Choose a record</h2>
      <p class="quiet">Or open one by its key. A key that has no value yet makes a new record.</p>
      <div class="bar"><input name="key" aria-label="Key" placeholder="Key" required spellcheck=${false} autocomplete="off" /><button>Open</button></div>
    </form>`;

function Page({ api, place, query }) {
  const { route, space, open, latest } = place;
  const isOpen = ({ key }) => key === open && key === latest?.key && space.docs === !latest.siblings;
  const { items, next, error, looking, unfinished, setPersistent } = usePage(api, query);
  const nothing = query.conflicts ? "No conflicts." : "No records.";
  return html`
    <${Problem} error=${error} />
    <${Keys} items=${items.map((item) => (isOpen(item) ? latest : item))} place=${place} />
    <footer class="bar">
      <span class="quiet" role="status">
        ${looking || unfinished ? (next ? `Looked as far as ${next}` : "Looking…") : !error && items.length === 0 && nothing}
      </span>
      ${looking && next && html`<button onClick=${() => setPersistent(false)}>Stop</button>`}
      ${unfinished && html`<button onClick=${() => setPersistent(true)}>Keep looking</button>`}
      ${query.after && html`<a href=${link({ ...route, [space.after]: "" })}>First page</a>`}
      ${next && !looking && !unfinished && html`<a href=${link({ ...route, [space.after]: next })}>Next page</a>`}
    </footer>`;
}

function Changes({ api, place, query }) {
  const { items, ready, sampled, error } = useChanges(api, query);
  const state = sampled ? "Showing a sample: there were too many changes to follow. Try a longer prefix." : "Watching while this page is visible. The newest change is first.";
  return html`
    ${error ? html`<${Problem} error=${error} />` : html`<p class="notice ${sampled ? "warning" : "info"}" role="status">${ready ? state : "Connecting…"}</p>`}
    <${Keys} items=${items} place=${place} />`;
}

const Keys = ({ items, place: { route, space, open } }) => html`<ul class="keys">
  ${items.map((item) => html`<li key=${item.key}>
    <a href=${link({ ...route, key: item.key, docs: route.view === "conflicts" && space.docs })} aria-current=${item.key === open ? "true" : null}>
      <b>${item.key}</b>
      ${isConflicted(item) && html`<span class="badge">${space.docs ? count(item.conflicts.length, "conflict") : `${item.siblings.length} siblings`}</span>`}
      ${item.siblings?.length === 1 && html`<span class="quiet">${item.siblings[0].member}</span>`}
      <code class="quiet">${summary(item)}</code>
    </a>
  </li>`)}
</ul>`;

function summary({ doc, conflicts, siblings }) {
  if (conflicts?.length > 0) return "in " + conflicts.slice(0, 12).map((c) => label(c.path)).join(", ");
  if (siblings?.length > 1) return "from " + siblings.slice(0, 12).map((s) => s.member).join(", ");
  const value = siblings?.[0] ?? (doc && { value: doc });
  return value ? excerpt(value, 120) : "(deleted)";
}
