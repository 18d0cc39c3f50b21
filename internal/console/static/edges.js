// Edges: the cluster's, as a member lists them, and an edge's own standing with its parent.
import { count, duration, number, sentence } from "./format.js";
import { Figure, html, Problem, useEffect, usePoll, useState } from "./ui.js";

// A cluster may have thousands, so only the most urgent are drawn, and a long list is asked for less often.
const rowsMax = 100;
const [fewEveryMs, manyEveryMs] = [2000, 15_000];

const byUrgency = (a, b) =>
  b.oldest_unsent_seconds - a.oldest_unsent_seconds ||
  a.connected - b.connected ||
  Boolean(a.unknown) - Boolean(b.unknown) ||
  Math.floor(b.lag_seconds) - Math.floor(a.lag_seconds);

const stateOf = (e) => (e.connected ? "connected" : e.unknown ? "unknown" : "silent");

// conditionsOf returns, in the shape of a status's conditions, what to say of the edges that are not connected.
function conditionsOf(edges) {
  const [silent, unknown] = ["silent", "unknown"].map((state) => edges.filter((e) => stateOf(e) === state));
  const named = (some) => (some.length === 1 ? `the edge ${some[0].name}` : `${number(some.length)} edges`);
  return [
    silent.length > 0 && {
      code: "edges_silent",
      severity: "warning",
      problem: `${named(silent)} ${silent.length === 1 ? "is" : "are"} silent`,
      consequence: "what is saved at a silent edge is on its disk alone, and it gets no newer edits",
      action: "check its link and its power, and keep its folder until it is connected again",
    },
    unknown.length > 0 && {
      code: "edges_unknown",
      severity: "info",
      problem: `the state of ${named(unknown)} is unknown from here`,
      consequence: "such an edge may be working well, with a parent that this depot cannot reach",
      action: "look at one of its parents, or restore the link between the depots",
    },
  ].filter(Boolean);
}

export function Edges({ api, onConditions }) {
  const [many, setMany] = useState(false);
  const [wanted, setWanted] = useState("");
  const load = async (signal) => {
    const { edges } = await api.call("v1/edges", { signal });
    setMany(edges?.length > rowsMax);
    return edges;
  };
  const { value: edges, error } = usePoll(load, many ? manyEveryMs : fewEveryMs);
  useEffect(() => onConditions(conditionsOf(edges ?? [])), [edges]);
  if (!edges?.length) return null;
  const listed = edges.filter((e) => e.name.includes(wanted) || e.parent.includes(wanted)).sort(byUrgency);
  return html`<section class="card edges">
    <header>
      <h2>Edges</h2>
      <span class="quiet">${number(edges.filter((e) => e.connected).length)} of ${number(edges.length)} connected</span>
      <input class="end" type="search" placeholder="Edge or parent" aria-label="Find an edge, by its name or its parent's"
        value=${wanted} onInput=${(e) => setWanted(e.target.value)} />
    </header>
    <${Problem} error=${error?.code !== "unreachable" && error} />
    <div class="listed" tabindex="0" role="region" aria-label="Edges, the most urgent first">
      <table>
        <thead><tr><th>Edge</th><th>Parent</th><th>State</th><th>Lag</th><th>Unsent writes</th><th>Oldest unsent</th></tr></thead>
        <tbody>${listed.slice(0, rowsMax).map(Row)}</tbody>
      </table>
    </div>
    <p class="quiet">${listed.length > rowsMax && `These are the most urgent ${rowsMax} of ${number(listed.length)}. `}${"A parent names a silent edge within seconds, and other depots after 30 s. Its unsent writes are then as it last said, and it may have more."}</p>
  </section>`;
}

const Row = (e) => html`<tr key=${e.name}>
  <th scope="row" title="Holds ${e.prefixes?.join(", ")}">${e.name}</th>
  <td>${e.parent}</td>
  <td class="why">${stateOf(e) === "silent" ? html`<span class="badge">silent</span>` : stateOf(e)}${e.waiting && html`<p>${sentence(e.waiting)}</p>`}</td>
  <td>${e.unknown ? "–" : duration(e.lag_seconds)}</td>
  <td>${e.unsent_writes ? number(e.unsent_writes) : "–"}</td>
  <td>${e.unsent_writes ? duration(e.oldest_unsent_seconds) : "–"}</td>
</tr>`;

// ThisEdge takes the place of the members' figures, in the console that an edge serves.
export const ThisEdge = ({ edge }) => html`
  <dl class="figures">
    <${Figure} name="Parent" value=${edge.parent || "–"} note=${edge.comparing ? "comparing records" : edge.linked ? "linked" : "not linked"} />
    <${Figure} name="Lag" value=${duration(edge.lag_seconds)} note="how old records here may be" />
    <${Figure} name="Unsent writes" value=${number(edge.pending)}
      note=${edge.pending ? `the oldest for ${duration(edge.oldest_pending_seconds)}` : "all have reached a depot"} />
  </dl>
  ${edge.waiting.map(({ home, pending, reason }) => html`<p class="notice warning">Waiting to send ${count(pending, "write")} to ${home}: ${reason}.</p>`)}
  <p class="notice info">This is an edge. It holds only the keys that begin with ${edge.prefixes.map((prefix) => `“${prefix}”`).join(", ")}.</p>`;
