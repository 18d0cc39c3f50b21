// The frame around the views: signing in, the header and the node's status.
import { render } from "./lib/preact.mjs";
import { html, link, Problem, submitted, takeFromRoute, useEffect, useMemo, usePoll, useRoute, useState } from "./ui.js";
import { Client } from "./api.js";
import { Demo, useDemo } from "./demo.js";
import { discardDrafts, setDraft, storeDrafts, unsavedDrafts, useDrafts } from "./drafts.js";
import { FileConflicts, Files } from "./files.js";
import { count, duration, moment, number } from "./format.js";
import { Indexes } from "./indexes.js";
import { Network } from "./network.js";
import { useRates } from "./rate.js";
import { Records } from "./records.js";
import { forget, recall, remember } from "./storage.js";
import { Undo } from "./undo.js";

const statusEveryMs = 2000;
// A depot answers for its status within a second or so, whatever its disk is doing.
const statusTimeoutMs = 10_000;
const views = { network: "Network", documents: "Documents", records: "Values", files: "Files", conflicts: "Conflicts", indexes: "Indexes", undo: "Undo" };

const Brand = () => html`<span class="brand"><img src="console/icon.svg" alt="" />Depot Ledger</span>`;

// The token is kept in sessionStorage: it survives a reload, and goes with the tab.
function App() {
  const [access, setAccess] = useState(() => ({ token: takeFromRoute("token") ?? recall("token") }));
  const { token, error } = access;
  useRoute();
  const pasted = takeFromRoute("token");
  if (pasted) setAccess({ token: pasted });
  useEffect(() => {
    if (token) remember("token", token);
    else forget("token");
    storeDrafts(Boolean(token));
  }, [token]);
  const api = useMemo(() => new Client(token, (error) => setAccess({ error })), [token]);
  if (!token) return html`<${SignIn} error=${error} onToken=${(token) => setAccess({ token })} />`;
  // Drafts outlive a token that ends, but are not left for the next user by one who signs out.
  const signOut = () => {
    const unsaved = unsavedDrafts().length;
    if (unsaved > 0 && !confirm(`Sign out, and discard your unsaved changes to ${count(unsaved, "record")}?`)) return;
    discardDrafts();
    setAccess({});
  };
  return html`<${Console} key=${token} api=${api} onSignOut=${signOut} />`;
}

function SignIn({ error, onToken }) {
  return html`<main class="sign-in">
    <form class="card" onSubmit=${submitted(({ token }) => onToken(token.trim()))}>
      <h1><${Brand} /></h1>
      <label for="token">Token</label>
      <input id="token" name="token" type="password" autocomplete="off" required pattern="\\s*[!-~]+\\s*" ref=${focus} />
      <${Problem} error=${error} />
      <button class="primary">Sign in</button>
      <p class="quiet">The console can do what your token can. An administrator makes one with <code>depot token create</code>.</p>
    </form>
  </main>`;
}

const focus = (element) => element?.focus();

function Console({ api, onSignOut }) {
  const route = useRoute();
  const view = Object.hasOwn(views, route.view) ? route.view : "network";
  const [writes, setWrites] = useState(0); // a write may change the count of conflicts
  const { value: status, error } = usePoll((signal) => loadStatus(api, signal), statusEveryMs, [writes]);
  const rates = useRates(status);
  // Any call may be the one to learn that, and the next succeeds. So it is said until it is dismissed.
  const [wentBack, setWentBack] = useState(false);
  api.onSessionLost = () => setWentBack(true);
  const demo = useDemo(api, status?.name);
  useEffect(() => void (document.title = `${views[view]} · ${status?.name ?? "Depot Ledger"}`), [view, status?.name]);
  const written = (item, value) => {
    setWrites((n) => n + 1);
    demo?.noteWrite(item, value);
  };
  const [listedConflicts, setListedConflicts] = useState(); // while all of them are on the screen
  const conflicts = listedConflicts ?? status?.conflicts;
  const [tone, state] = standing(status, error);
  const silence = error && status && `${status.name} has given no status since ${moment(status.at)}.`;
  return html`
    <header class="top">
      <${Brand} />
      <nav aria-label="Views">
        ${Object.entries(views).filter(([id]) => id !== "undo" && (id !== "indexes" || !status?.edge)).map(([id, name]) => html`<a href=${link({ view: id })} aria-current=${id === view ? "page" : null}>
          ${name}${id === "conflicts" && conflicts > 0 && html` <span class="badge">${number(conflicts)}</span>`}
        </a>`)}
      </nav>
      <span class="here"><b>${status?.name}</b> <span class="state ${tone}">${state}</span></span>
      <button class="plain" onClick=${onSignOut}>Sign out</button>
    </header>
    <main>
      <h1 class="spoken">${views[view]}</h1>
      ${error && html`<p class="notice critical" role="alert">${error.message} ${silence} What you see may be out of date.</p>`}
      ${wentBack && html`<p class="notice critical bar" role="alert">
        <span>This depot's disk has been replaced or put back. Check your latest changes: some may be gone.</span>
        <button onClick=${() => setWentBack(false)}>Dismiss</button>
      </p>`}
      ${!error && status && html`<${Caveats} status=${status} />`}
      <${Unsaved} route=${route} />
      ${demo && html`<${Demo} api=${api} demo=${demo} route=${route} />`}
      ${view === "conflicts" && status && html`<${FileConflicts} api=${api} status=${status} />`}
      ${view === "network"
        ? status && html`<${Network} api=${api} status=${status} silence=${silence} rates=${rates} />`
        : view === "files" ? html`<${Files} api=${api} route=${route} onWritten=${() => setWrites((n) => n + 1)} />`
        : view === "undo" ? html`<${Undo} api=${api} route=${route} />`
        : view === "indexes" ? status && html`<${Indexes} api=${api} indexes=${status.indexes ?? []} onChanged=${() => setWrites((n) => n + 1)} />`
        : html`<${Records} key=${view} api=${api} route=${route} status=${status} onWritten=${written} onCounted=${setListedConflicts} />`}
    </main>`;
}

async function loadStatus(api, signal) {
  const status = await api.call("v1/status", { signal: AbortSignal.any([signal, AbortSignal.timeout(statusTimeoutMs)]) });
  return { ...status, behindSeconds: api.behindSeconds, at: Date.now() };
}

// standing returns the tone and the words beside the depot's name. It is green only while nothing here needs a look.
function standing(status, error) {
  if (error) return ["critical", "unreachable"];
  if (!status) return [];
  const has = (severity) => status.conditions.some((c) => c.severity === severity);
  const tone = has("critical") ? "critical" : "warning";
  if (status.state !== "ready") return [tone, status.state];
  if (status.conditions.some((c) => c.code === "no_peers")) return [tone, "cut off"];
  if (has("critical")) return [tone, "needs attention"];
  if (status.behindSeconds !== null) return [tone, "behind"];
  return has("warning") ? [tone, "has warnings"] : ["good", "ready"];
}

// Unsaved leads back to the drafts of records that are not open.
function Unsaved({ route }) {
  useDrafts();
  const viewOf = (docs) => (docs ? "documents" : "records");
  const view = route.view === "conflicts" ? viewOf(route.docs) : route.view;
  const others = unsavedDrafts().filter(({ docs, key }) => key !== route.key || viewOf(docs) !== view);
  return others.length > 0 && html`<ul class="notice warning unsaved" aria-label="Unsaved changes">
    ${others.map(({ docs, key, write, refused }) => html`<li class="bar">
      <span><a href=${link({ view: viewOf(docs), key })}>${key}</a> ${
        write ? "has a change that is not confirmed." : refused ? "has changes that the depot refused." : "has unsaved changes."}</span>
      ${!write && html`<button class="plain" onClick=${() => setDraft(docs, key, null)}>Discard<span class="spoken"> them</span></button>`}
    </li>`)}
  </ul>`;
}

// Caveats says why what this replica shows may not be the whole story.
const Caveats = ({ status: { name, behindSeconds, damage } }) => html`
  ${behindSeconds !== null && html`<p class="notice warning caveat" role="status">
    ${name} is cut off or catching up, and was last up to date with the others ${duration(Math.max(Number(behindSeconds), 1))} ago. Their newer edits may be missing here.</p>`}
  ${damage?.ranges > 0 && html`<p class="notice critical caveat" role="status">
    Part of the disk at ${name} is damaged. Some records cannot be read here until another depot has sent good copies.</p>`}`;

const page = document.getElementById("app");
page.replaceChildren(); // its hint for when this script cannot be loaded
render(html`<${App} />`, page);
