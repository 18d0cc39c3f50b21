// The frame around the views: signing in, the header and the node's status.
import { render } from "./lib/preact.mjs";
import { html, link, Problem, submitted, takeFromRoute, useEffect, useMemo, usePoll, useRoute, useState } from "./ui.js";
import { Client } from "./api.js";
import { Demo, useDemo } from "./demo.js";
import { duration, number } from "./format.js";
import { Network } from "./network.js";
import { useRates } from "./rate.js";
import { Records } from "./records.js";

const statusEveryMs = 2000;
const views = { network: "Network", documents: "Documents", records: "Values", conflicts: "Conflicts" };

const Brand = () => html`<span class="brand"><img src="/console/icon.svg" alt="" />Depot Ledger</span>`;

// The token is kept in sessionStorage: it survives a reload, and goes with the tab.
function App() {
  const [access, setAccess] = useState(() => ({ token: takeFromRoute("token") ?? sessionStorage.getItem("token") }));
  const { token, error } = access;
  useRoute();
  const pasted = takeFromRoute("token");
  if (pasted) setAccess({ token: pasted });
  useEffect(() => void (token ? sessionStorage.setItem("token", token) : sessionStorage.clear()), [token]);
  const api = useMemo(() => new Client(token, (error) => setAccess({ error })), [token]);
  if (!token) return html`<${SignIn} error=${error} onToken=${(token) => setAccess({ token })} />`;
  return html`<${Console} key=${token} api=${api} onSignOut=${() => setAccess({})} />`;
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
  const { value: status, error } = usePoll(async (signal) => ({ ...(await api.call("/v1/status", { signal })), behindSeconds: api.behindSeconds }), statusEveryMs);
  const rates = useRates(status);
  // Any call may be the one to learn that, and the next succeeds. So it is said until it is dismissed.
  const [wentBack, setWentBack] = useState(false);
  api.onSessionLost = () => setWentBack(true);
  const demo = useDemo(api, status?.name);
  useEffect(() => void (document.title = `${views[view]} · ${status?.name ?? "Depot Ledger"}`), [view, status?.name]);
  const state = error ? "unreachable" : status?.state;
  return html`
    <header class="top">
      <${Brand} />
      <nav aria-label="Views">
        ${Object.entries(views).map(([id, name]) => html`<a href=${link({ view: id })} aria-current=${id === view ? "page" : null}>
          ${name}${id === "conflicts" && status?.conflicts > 0 && html` <span class="badge">${number(status.conflicts)}</span>`}
        </a>`)}
      </nav>
      <span class="here"><b>${status?.name}</b> <span class="state ${state}">${state}</span></span>
      <button class="plain" onClick=${onSignOut}>Sign out</button>
    </header>
    <main>
      <h1 class="spoken">${views[view]}</h1>
      ${error && html`<p class="notice critical" role="alert">${error.message} What you see may be out of date.</p>`}
      ${wentBack && html`<p class="notice critical bar" role="alert">
        <span>This depot's disk has been replaced or put back. Check your latest changes: some may be gone.</span>
        <button onClick=${() => setWentBack(false)}>Dismiss</button>
      </p>`}
      ${!error && status && html`<${Caveats} status=${status} />`}
      ${demo && html`<${Demo} api=${api} demo=${demo} route=${route} />`}
      ${view === "network"
        ? status && html`<${Network} api=${api} status=${status} rates=${rates} />`
        : html`<${Records} key=${view} api=${api} route=${route} status=${status} onWritten=${demo?.noteWrite} />`}
    </main>`;
}

// Caveats says why what this replica shows may not be the whole story.
const Caveats = ({ status: { name, behindSeconds, damage } }) => html`
  ${behindSeconds !== null && html`<p class="notice warning caveat" role="status">
    ${name} is cut off or catching up, and was last level with the others ${duration(Math.max(Number(behindSeconds), 1))} ago. Their newer edits may be missing here.</p>`}
  ${damage?.ranges > 0 && html`<p class="notice critical caveat" role="status">
    Part of the disk at ${name} is damaged. Some records cannot be read here until another depot has sent good copies.</p>`}`;

render(html`<${App} />`, document.getElementById("app"));
