// Every member as one tile, and a table of those worth reading about.
import { html, useState } from "./ui.js";
import { count, duration, number } from "./format.js";

// Each state but the usual one has a mark, so that colour is never the only sign.
const marks = { current: "", behind: "•", away: "–", expired: "×", leaving: "›", removed: "/" };
// Up to this many members, the tiles bear names and the table lists them all.
const few = 24;

const byName = new Intl.Collator("en", { numeric: true }).compare;
const byUrgency = (a, b) =>
  (b.state === "expired") - (a.state === "expired") || b.holding_back_seconds - a.holding_back_seconds || b.behind_edits - a.behind_edits;

export function Members({ members }) {
  const [{ state, name = "" }, setFilter] = useState({});
  const sorted = members.toSorted((a, b) => byName(a.name, b.name));
  const present = sorted.filter((m) => m.state !== "removed"), small = present.length <= few;
  const filtered = Boolean(state || name), matches = (m) => (!state || m.state === state) && m.name.includes(name);
  const listed = filtered ? sorted.filter(matches) : present.filter((m) => small || m.state !== "current");
  const counts = Object.keys(marks).map((s) => [s, members.filter((m) => m.state === s).length]);
  return html`<section class="card">
    <header>
      <h2>Members</h2>
      <div class="legend" role="group" aria-label="List by state">
        ${counts.filter(([s, n]) => n > 0 || (s !== "leaving" && s !== "removed")).map(([s, n]) => html`
          <button key=${s} class="plain" aria-pressed=${s === state} onClick=${() => setFilter(s === state ? {} : { state: s })}>
            <${Mark} state=${s} /><span><b>${number(n)}</b> ${s}</span>
          </button>`)}
      </div>
      <input type="search" placeholder="Find a member" aria-label="Find a member" value=${name} onInput=${(e) => setFilter({ name: e.target.value })} />
    </header>
    <div class="tiles ${small ? "named" : ""}" aria-hidden="true">
      ${present.map((m) => html`<span key=${m.id} class="tile ${m.state} ${m.self ? "self" : ""} ${matches(m) ? "" : "faded"}"
        title="${m.name}: ${m.state}" onClick=${() => setFilter(name === m.name ? {} : { name: m.name })}>${small ? m.name : marks[m.state]}</span>`)}
    </div>
    ${listed.length > 0
      ? html`<${Table} members=${listed.sort(byUrgency)} />`
      : html`<p class="quiet">${filtered ? "No member matches." : "Every member is current."}</p>`}
  </section>`;
}

const Mark = ({ state }) => html`<span class="tile ${state}" aria-hidden="true">${marks[state]}</span>`;

function route(m) {
  if (m.self) return "this depot";
  if (m.neighbour) return "neighbour";
  if (m.hops) return count(m.hops, "hop");
  return m.unreachable_seconds >= 1 ? `none for ${duration(m.unreachable_seconds)}` : "none";
}

const Table = ({ members }) => html`<div class="members" tabindex="0" role="region" aria-label="Members, the most urgent first">
  <table>
    <thead><tr><th>Member</th><th>State</th><th class="number">Edits behind</th><th class="number">Holding back trimming</th><th>Route</th><th>Release</th><th>Address</th></tr></thead>
    <tbody>${members.map((m) => html`<tr key=${m.id}>
      <th scope="row">${m.name}</th>
      <td><${Mark} state=${m.state} /> ${m.state}</td>
      <td class="number">${m.behind_edits ? number(m.behind_edits) : "–"}</td>
      <td class="number">${m.holding_back_seconds ? duration(m.holding_back_seconds) : "–"}</td>
      <td>${route(m)}</td>
      <td title=${m.version}>${m.version ? `${m.version.split("+")[0]}${m.level ? `, level ${m.level}` : ""}` : "–"}</td>
      <td class="quiet">${m.address}</td>
    </tr>`)}</tbody>
  </table>
</div>`;
