// Documents, values and conflicts: a list of keys, beside the record that is open.
import { go, html, link, Problem, submitted, useLayoutEffect, useState } from "./ui.js";
import { count, duration, excerpt, number } from "./format.js";
import { label } from "./fields.js";
import { withoutMark } from "./seals.js";
import { isConflicted, useChanges, usePage } from "./listing.js";
import { Record } from "./record.js";
import { Search } from "./search.js";

// Documents and values have keys of their own. The conflicts list both, each with its own place in the route.
const documents = { docs: true, title: "Documents", after: "afterDocument" }, values = { docs: false, title: "Values", after: "after" };
const spaces = { documents: [documents], records: [values], conflicts: [documents, values] };

export function Records({ api, route, status, onWritten, onCounted }) {
  const { view, prefix = "", key } = route, conflicts = view === "conflicts";
  const docs = conflicts ? Boolean(route.docs) : view === "documents";
  const [live, setLive] = useState(false);
  const [listing, setListing] = useState(0); // counts the reasons to list again
  const [latest, setLatest] = useState(); // read of the open record, which is newer than a page
  const [listed, setListed] = useState({}); // what each space's list of conflicts holds
  const relist = () => setListing((n) => n + 1);
  const written = (item, value) => {
    relist();
    onWritten?.(item, value);
  };
  const list = (space) => {
    const query = { prefix, after: route[space.after] ?? "", conflicts, docs: space.docs };
    const place = { route, space, ...(space.docs === docs && { open: key, latest }) };
    const onListed = (list) => setListed((all) => ({ ...all, [space.title]: list }));
    return html`${conflicts && html`<h2>${space.title}</h2>`}
      <${Page} key=${[space.title, prefix, query.after].join("\n")} api=${api} place=${place} query=${query}
        live=${live} listing=${listing} status=${status} onListed=${onListed} />`;
  };
  // Among documents, whatever is not a prefix such as wagon/7 is searched for. An edge answers no queries.
  const searches = view === "documents" && !status?.edge, searching = searches && Boolean(route.find || route.where);
  const typed = route.find ?? prefix;
  const submit = async ({ prefix }) => {
    const hasKeys = () => api.scan({ docs, prefix, limit: 1 }).then(({ items, next }) => items.length > 0 || next, () => false);
    const from = location.hash;
    const watching = live && !searching, slashed = prefix.includes("/");
    const lists = !searches || !prefix.trim() || prefix.endsWith("/") || (watching && slashed) || ((watching || slashed) && (await hasKeys()));
    if (location.hash !== from) return; // the user has moved on
    go({ view, ...(lists ? { prefix } : { find: prefix.trim() }), key: lists && key, docs: route.docs });
    relist();
  };
  return html`<div class="records ${searching ? "searching" : ""}">
    <section class="card" aria-label="Keys">
      <form class="bar" role="search" onSubmit=${submitted(submit)}>
        <input key=${typed} name="prefix" aria-label=${searches ? "Find" : "Prefix"} defaultValue=${typed} spellcheck=${false} autocomplete="off" autocapitalize="off"
          placeholder=${searches ? "Key, number or status" : "Prefix, such as wagon/"} />
        <button>${searches ? "Find" : "List"}</button>
        ${searching
          ? html`<a href=${link({ view, key })}>Clear</a>`
          : html`<button type="button" aria-pressed=${live} onClick=${() => setLive(!live)}>Watch live</button>`}
      </form>
      ${conflicts && status && html`<${Tally} status=${status} prefix=${prefix} onCounted=${onCounted} lists=${spaces[view].map(({ title }) => listed[title])} />`}
      ${searches && !searching && html`<a href=${link({ view, under: prefix, where: "[]" })}>Search by fields</a>`}
      ${searching
        ? status && html`<${Search} key=${route.find} api=${api} route=${route} indexes=${status.indexes ?? []} listing=${listing} />`
        : spaces[view].map(list)}
    </section>
    ${(key || !searching) && html`<section class="card record" aria-label="Record">
      ${key ? html`<${Record} key=${docs + key} api=${api} route=${route} docs=${docs} onRead=${setLatest} onWritten=${written} />` : html`<${Opener} route=${route} conflicts=${conflicts} />`}
    </section>`}
  </div>`;
}

// A member lists conflicts a little after it has them. A short lag is not worth a remark.
const lagUnremarkedSeconds = 5;

// Tally counts what is listed, if that is all. The depot's own count lags by a moment, and takes no notice of a prefix.
function Tally({ status, prefix, lists, onCounted }) {
  const lag = status.conflicts_lag_seconds;
  const listed = lists.reduce((sum, list) => sum + (list?.length ?? 0), 0), whole = lists.every((list) => list?.whole);
  const exact = whole && !prefix ? listed : undefined;
  useLayoutEffect(() => {
    onCounted(exact);
    return () => onCounted(undefined);
  }, [exact]);
  const total = `This depot counts ${count(status.conflicts, "record")} with a conflict in all`;
  let text = `${total}. This page has ${number(listed)}.`;
  if (whole) text = prefix ? `${total}, and ${number(listed)} under ${prefix}.` : `${count(listed, "record")} with a conflict.`;
  return html`<p class="quiet tally">${text}${lag > lagUnremarkedSeconds && ` Any from the last ${duration(lag)} may not be listed yet.`}</p>`;
}

const Opener = ({ route, conflicts }) => conflicts
  ? html`<div class="empty"><h2>Choose a conflict</h2>
      <p class="quiet">When two depots change one field of a document, or one plain value, without seeing each other's edit, both values are kept. Here you compare them and choose.</p>
    </div>`
  : html`<form class="empty" onSubmit=${submitted(({ key }) => go({ ...route, key }))}>
      <h2>Choose a record</h2>
      <p class="quiet">Or open one by its key. A key that has no value yet makes a new record.</p>
      <div class="bar"><input name="key" aria-label="Key" placeholder="Key" required spellcheck=${false} autocomplete="off" /><button>Open</button></div>
    </form>`;

// Conflicts are listed again with every status, so that they keep step with its count. Other lists are larger, and wait longer.
const relistEverySeconds = 6;

function Page({ api, place, query, live, listing, status, onListed }) {
  const { route, space, open, latest } = place;
  const changes = useChanges(api, query, live, (key) => page.items.some((item) => item.key === key));
  const tick = query.conflicts ? status : Math.floor((status?.uptime_seconds ?? 0) / relistEverySeconds);
  const page = usePage(api, query, query.conflicts ? `${listing} ${changes.conflictEvents}` : listing, tick);
  const { next, error, looking, unfinished, setPersistent } = page;
  const whole = !query.after && !next && !looking && !error;
  useLayoutEffect(() => void (query.conflicts && onListed({ length: page.items.length, whole })), [page.items, whole]);

  // Only the depot's list can say what is in conflict: a watch may have missed the change that ended one.
  const changed = new Map(query.conflicts ? [] : changes.items.map((item) => [item.key, item]));
  const isOpen = ({ key }) => !query.conflicts && key === open && key === latest?.key && space.docs === !latest.siblings;
  const items = [...changed.values(), ...page.items.filter(({ key }) => !changed.has(key)).map((item) => (isOpen(item) ? latest : item))];
  const nothing = query.conflicts ? "No conflicts." : "No records.";
  return html`
    ${live && html`<${Watching} ...${changes} conflicts=${query.conflicts} />`}
    <${Problem} error=${error} />
    <${Keys} items=${items} changed=${changed} place=${place} />
    <footer class="bar">
      <span class="quiet" role="status">
        ${looking || unfinished ? (next ? `Looked as far as ${next}` : "Looking…") : !error && items.length === 0 && nothing}
      </span>
      ${route.view === "records" && !status?.edge && query.prefix && whole && items.length === 0 &&
        html`<a href=${link({ view: "documents", find: query.prefix })}>Search the documents</a>`}
      ${status?.edge && space.docs && query.prefix && !query.prefix.includes("/") && (whole || error?.code === "not_held") && items.length === 0 && html`
        <span class="quiet">Only a depot can search inside documents.</span>
        ${Array.from(new Set(status.edge.prefixes.map((held) => held.slice(0, held.indexOf("/") + 1) + query.prefix)),
          (prefix) => html`<a href=${link({ ...route, prefix })}>List ${prefix}</a>`)}`}
      ${looking && next && html`<button onClick=${() => setPersistent(false)}>Stop</button>`}
      ${unfinished && html`<button onClick=${() => setPersistent(true)}>Keep looking</button>`}
      ${query.after && html`<a href=${link({ ...route, [space.after]: "" })}>First page</a>`}
      ${next && !looking && !unfinished && html`<a href=${link({ ...route, [space.after]: next })}>Next page</a>`}
    </footer>`;
}

function Watching({ ready, sampled, error, conflicts }) {
  if (error) return html`<${Problem} error=${error} />`;
  if (!ready) return html`<p class="notice info" role="status">Connecting…</p>`;
  if (sampled && !conflicts) return html`<p class="notice warning" role="status">Showing a sample: there were too many changes to follow. Try a longer prefix.</p>`;
  return html`<p class="notice info" role="status">Watching while this page is visible.${!conflicts && " Changes are marked, and the newest is first."}</p>`;
}

const Keys = ({ items, changed, place: { route, space, open } }) => html`<ul class="keys">
  ${items.map((item) => html`<li key=${item.key} class=${changed.has(item.key) ? "changed" : null}>
    <a href=${link({ ...route, key: item.key, docs: route.view === "conflicts" && space.docs })} aria-current=${item.key === open ? "true" : null}>
      <b>${item.key}</b>
      ${isConflicted(item) && html`<span class="badge">${badge(item)}</span>`}
      ${item.sealed && !item.amended && html`<span class="quiet">sealed</span>`}
      ${item.siblings?.length === 1 && html`<span class="quiet">${item.siblings[0].member}</span>`}
      <code class="quiet">${summary(item)}</code>
    </a>
  </li>`)}
</ul>`;

function badge({ amended, conflicts, siblings }) {
  if (amended) return "amended";
  if (siblings) return `${siblings.length} siblings`;
  return conflicts.length > 0 ? count(conflicts.length, "conflict") : "incomplete";
}

function summary({ doc, conflicts, missing, sealed, siblings }) {
  if (missing && conflicts.length === 0) return "lacks " + missing.slice(0, 12).map((path) => label(path)).join(", ");
  if (conflicts?.length > 0) return "in " + conflicts.slice(0, 12).map((c) => label(c.path)).join(", ");
  if (siblings?.length > 1) return "from " + siblings.slice(0, 12).map((s) => s.member).join(", ");
  const value = siblings?.[0] ?? (doc && { value: sealed ? withoutMark(doc) : doc });
  return value ? excerpt(value, 120) : "(deleted)";
}
