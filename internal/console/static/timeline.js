// A record's past edits, with what each changed. It asks an archive only while it is open.
import { html, link, Problem, Saved, useState, useTask } from "./ui.js";
import { count, excerpt, moment } from "./format.js";
import { label, readDocument } from "./fields.js";
import { compact, elements, fields, indent } from "./json.js";

const pageEdits = 20, charactersMax = 200, gapsShown = 5;

// readPage keeps each value of a diff as text, so that no number is rounded.
function readPage(json) {
  const page = JSON.parse(json);
  elements(fields(compact(json)).get("changes")).forEach((change, i) => {
    keepText(page.changes[i].diff, fields(change).get("diff") ?? "[]", "before", "after");
  });
  return page;
}

// keepText replaces some lists of values, in each of some parsed objects, by their texts in the objects' JSON.
export function keepText(objects, json, ...names) {
  elements(json).forEach((object, i) => {
    const text = fields(object);
    for (const name of names) objects[i][name] = elements(text.get(name));
  });
}

const ofDocument = (change) => change.op === "patch" || change.op === "delete_doc";

// Timeline reads again whenever the record's state changes.
export function Timeline({ api, name, docs, state }) {
  const [open, setOpen] = useState(false);
  return html`<details class="timeline" ontoggle=${(event) => setOpen(event.target.open)}>
    <summary>History</summary>
    ${open && html`<${Edits} key=${state} api=${api} name=${name} docs=${docs} />`}
  </details>`;
}

const refusals = {
  not_archived: html`No archive keeps this record's history. An operator can begin that with <code>
    depot archive set</code>.`,
  member_only: "An edge has no history. Open this record at a depot.",
};

function Edits({ api, name, docs }) {
  const [pages, setPages] = useState([]);
  const [wanted, setWanted] = useState({ pages: 1 });
  const [error, setError] = useState();
  useTask(async (signal) => {
    if (pages.length >= wanted.pages) return;
    const after = pages.at(-1)?.next ?? "";
    const query = new URLSearchParams({ key: name, include: "diff", limit: pageEdits, after });
    try {
      const page = readPage(await api.text(`v1/history?${query}`, signal));
      if (!signal.aborted) setPages([...pages, page]);
    } catch (failure) {
      if (!signal.aborted) setError(failure);
    }
  }, [wanted]);
  const more = () => {
    setError(undefined);
    setWanted({ pages: pages.length + 1 });
  };
  if (error?.code in refusals) return html`<p class="quiet">${refusals[error.code]}</p>`;
  const last = pages.at(-1), loading = !error && pages.length < wanted.pages;
  const changes = pages.flatMap((page) => page.changes).filter((change) => ofDocument(change) === docs);
  return html`
    ${last && html`<${Coverage} page=${last} />`}
    <ol>${changes.map((change) => html`<${Edit} key=${change.dot} api=${api} change=${change} docs=${docs} />`)}</ol>
    <${Problem} error=${error} />
    ${loading && html`<p class="quiet" role="status">Asking an archive…</p>`}
    ${!loading && (error || last.next
      ? html`<p class="bar"><button onClick=${more}>${error ? "Try again" : "Earlier edits"}</button></p>`
      : html`<p class="quiet">${changes.length ? "That is all" : "There has been no edit"} ${beginning(last)}.</p>`)}`;
}

const beginning = ({ begins, archive }) => `since ${moment(begins)}, when the archive at ${archive} begins`;

const spellGap = ({ edits, member, since, until }) =>
  [`${count(edits, "edit")} of ${member}`, since && `after ${moment(since)}`, until && `before ${moment(until)}`]
    .filter(Boolean).join(" ");

export function Coverage({ page: { archive, gaps, more_gaps: unlisted = 0, awaited, behind } }) {
  const others = gaps.length + unlisted - gapsShown;
  const lacks = gaps.slice(0, gapsShown).map(spellGap).concat(others > 0 ? `and ${count(others, "more gap")}` : []);
  const away = awaited.slice(0, gapsShown).join(", ")
    + (awaited.length > gapsShown ? ` and ${awaited.length - gapsShown} more` : "");
  return html`
    ${gaps.length > 0 && html`<p class="notice warning">
      This may be incomplete. The archive lacks ${lacks.join("; ")}.</p>`}
    ${behind && html`<p class="notice warning">
      The archive at ${archive} is cut off or catching up, and may lack recent edits.</p>`}
    ${!behind && awaited.length > 0 && html`<p class="notice info">Edits may have yet to come from ${away}.</p>`}`;
}

const verbs = { patch: "Changed", put: "Saved", delete: "Deleted", delete_doc: "Deleted" };

function Edit({ api, change, docs }) {
  const [shown, setShown] = useState(false);
  const madeConflict = change.diff?.some(({ before, after }) => after.length > Math.max(1, before.length));
  const by = change.author && ` by ${change.author}`;
  return html`<li>
    <p class="bar">
      <span>${verbs[change.op]} at <b>${change.member}</b>${by}, <${Saved} source=${change} /></span>
      ${madeConflict && html`<span class="badge">made a conflict</span>`}
      ${change.lost && html`<span class="badge">lost from the cluster</span>`}
      ${docs && html`<button class="plain end" aria-pressed=${shown} onClick=${() => setShown(!shown)}>
        As it was</button>`}
      ${change.author && html`<a class=${docs ? "" : "end"} href=${undoLink(change)}>Undo…</a>`}
    </p>
    ${change.diff?.length > 0 && html`<${Changes} diff=${change.diff} />`}
    ${change.diff?.length === 0 && html`<p class="quiet">It changed nothing that a reader sees.</p>`}
    ${!change.diff && html`<p class="quiet">What it changed cannot be worked out.</p>`}
    ${shown && html`<${AsItWas} api=${api} name=${change.key} time=${change.time} />`}
  </li>`;
}

const undoLink = ({ author, key, time }) => link({ view: "undo", author, prefix: key, since: time, until: time });

export const Changes = ({ diff, between }) => html`<table><tbody>${diff.map(({ path, before, after }) => html`<tr>
  <th scope="row">${path ? label(path) : "value"}</th>
  <td><${Values} as=${between ? "ins" : "del"} values=${before} /></td>
  <td aria-label=${between ?? "became"}>${between ?? "→"}</td>
  <td><${Values} as=${between ? "del" : "ins"} values=${after} /></td>
</tr>`)}</tbody></table>`;

const Values = ({ as, values }) => values.length === 0
  ? html`<span class="quiet">none</span>`
  : values.map((value) => html`<${as}><code>${excerpt({ value }, charactersMax)}</code><//>`);

function AsItWas({ api, name, time }) {
  const [{ item, error }, setRead] = useState({});
  useTask((signal) => api.text(`v1/docs/?${new URLSearchParams({ key: name, at: time })}`, signal)
    .then((json) => setRead({ item: readDocument(json) }))
    .catch((failure) => signal.aborted || setRead({ error: failure })), []);
  const text = item?.doc ? excerpt({ value: indent(item.doc) }, 100 * charactersMax) : "There was no such document.";
  return html`<${Problem} error=${error} />
    ${item && html`<pre>${text}</pre>`}
    ${item?.conflicts.map(({ path, values }) => html`<p class="quiet">
      ${label(path)} was in conflict: ${values.map((v) => excerpt(v, charactersMax)).join(" or ")}</p>`)}`;
}
