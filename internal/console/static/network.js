// The network at a glance, as this one node sees it.
import { Figure, html, Problem, usePoll, useState } from "./ui.js";
import { bytes, count, duration, number, sentence } from "./format.js";
import { Edges, ThisEdge } from "./edges.js";
import { Members } from "./members.js";
import { RateChart } from "./rate.js";

const catchUpKinds = { replay: "Replaying missed edits", state_delta: "Fetching changed records", full_resync: "Full resync" };

export const Network = (props) => props.status.edge
  ? html`<${ThisEdge} edge=${props.status.edge} /><${Conditions} conditions=${props.status.conditions} silence=${props.silence} />`
  : html`<${Cluster} ...${props} />`;

function Cluster({ api, status, silence, rates }) {
  // The list grows with the cluster, so a large one is asked for less often.
  const { value, error } = usePoll((signal) => api.call("v1/members", { signal }), status.members > 100 ? 5000 : 1000);
  const members = value?.members, rate = rates.at(-1) ?? {};
  const [ofEdges, setOfEdges] = useState([]);
  const measured = rate.all != null;
  return html`
    <dl class="figures">
      <${Figure} name="Members current" value=${members ? `${number(members.filter((m) => m.state === "current").length)} of ${number(status.members)}` : "–"}
        note="${status.name} is linked to ${number(status.neighbours)}" />
      <${Figure} name="Edits a second" value=${measured ? number(rate.all) : "–"} note=${measured ? `${number(rate.here)} of them saved here` : "measuring…"} />
      <${Figure} name="Slowest recent arrival" value=${status.propagation_lag_seconds ? duration(status.propagation_lag_seconds) : "–"} note="from another depot, by wall clocks" />
      <${Trimming} status=${status} members=${members} />
    </dl>
    ${status.catch_up && html`<${CatchUp} ...${status.catch_up} />`}
    <div class="network">
      <div>
        <${Problem} error=${error?.code !== "unreachable" && error} />
        ${members && html`<${Members} members=${members} />`}
        <${Edges} api=${api} onConditions=${setOfEdges} />
      </div>
      <div>
        <${Conditions} conditions=${[...status.conditions, ...ofEdges]} silence=${silence} />
        <section class="card">
          <header><h2>Edits a second</h2><span class="quiet key"><i></i>all <i class="dashed"></i>saved here</span></header>
          <${RateChart} rates=${rates} />
        </section>
        <${Facts} status=${status} />
      </div>
    </div>`;
}

function Trimming({ status, members }) {
  const waiting = status.waiting_for, longest = members?.find((m) => m.name === waiting[0]);
  if (!waiting.length) return html`<${Figure} name="Trimming waits for" value="nobody" note="${count(status.tombstones, "tombstone")} kept" />`;
  const note = longest?.holding_back_seconds ? `${longest.name} longest, for ${duration(longest.holding_back_seconds)}` : `${waiting[0]} longest`;
  return html`<${Figure} name="Trimming waits for" value=${count(waiting.length, "member")} note=${note} />`;
}

const CatchUp = ({ kind, peer, done, total }) => html`<label class="card catch-up">
  <span><b>${catchUpKinds[kind] ?? kind}</b> from ${peer}</span>
  <progress max=${total || 1} value=${done}></progress>
  <span class="quiet">about ${Math.floor((100 * done) / (total || 1))}%</span>
</label>`;

const Conditions = ({ conditions, silence }) => html`<section class="card conditions">
  <header><h2>Health</h2></header>
  ${silence && html`<p class="notice critical">${silence}</p>`}
  ${conditions.length === 0 && !silence && html`<p class="quiet">Nothing is wrong.</p>`}
  ${conditions.map((c) => html`<details key=${c.code} class="notice ${c.severity}" open=${c.severity !== "info"}>
    <summary><span class="spoken">${c.severity}: </span>${sentence(c.problem)}</summary>
    <p>${sentence(c.consequence)}</p>
    <p><b>What to do:</b> ${c.action}</p>
  </details>`)}
</section>`;

function level({ in_use, newest, awaits = [] }) {
  if (in_use >= newest) return String(in_use);
  return `${in_use}; ${awaits.length ? `${count(awaits.length, "member")} to upgrade` : `ready for ${newest}`}`;
}

function Facts({ status }) {
  const facts = {
    "Records": bytes(status.store_bytes + status.unflushed_bytes),
    "Edit log": bytes(status.log_bytes),
    "Disk free": bytes(status.disk_free_bytes),
    "Unsent edits": number(status.unsent_edits),
    "Tombstones": number(status.tombstones),
    "Running for": duration(status.uptime_seconds),
    "Version": status.version,
    "Level": level(status.format),
  };
  return html`<section class="card">
    <header><h2>This depot</h2></header>
    <dl class="facts">${Object.entries(facts).map(([name, value]) => html`<div><dt>${name}</dt><dd title=${value}>${value}</dd></div>`)}</dl>
  </section>`;
}
