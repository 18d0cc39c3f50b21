// What was signed of a document, beside whatever has changed since.
import { html, Problem, Saved, useState, useTask } from "./ui.js";
import { excerpt } from "./format.js";
import { label, rowsOf } from "./fields.js";
import { compact, elements, fields, indent } from "./json.js";

const charactersMax = 200, documentCharactersMax = 20_000;

// withoutMark returns the text of a sealed document without its hash, which means nothing to a reader.
export const withoutMark = (doc) =>
  `{${[...fields(doc)].filter(([name]) => name !== "_seal").map(([name, value]) => `${JSON.stringify(name)}:${value}`)}}`;

// unmarked is the same for an item.
export const unmarked = (item) =>
  ({ ...item, doc: withoutMark(item.doc), conflicts: item.conflicts.filter(({ path }) => path !== "/_seal") });

// readSeals keeps each document as text, so that no number is rounded.
function readSeals(json) {
  const texts = elements(fields(compact(json)).get("seals"));
  return JSON.parse(json).seals.map((seal, i) => ({ ...seal, doc: fields(texts[i]).get("doc") }));
}

// Seals is for a sealed item. It reads them once, so it needs a key that changes with the item.
export function Seals({ api, item }) {
  const [{ seals = [], error }, setRead] = useState({});
  useTask((signal) => api.text(`v1/seals/?${new URLSearchParams({ key: item.key })}`, signal)
    .then((json) => setRead({ seals: readSeals(json) }))
    .catch((failure) => signal.aborted || setRead({ error: failure })), []);
  return html`<section class="timeline seals" aria-label="Seals">
    ${item.amended
      ? html`<p class="notice warning">This document is sealed, and has been amended by an edit that its signer had not
        seen. To accept or correct that, use <code>depot seal --amend</code>.</p>`
      : html`<p class="notice good">This document is sealed, and is as it was signed.</p>`}
    ${error?.code === "member_only"
      ? html`<p class="quiet">An edge does not hold what was signed. Open this record at a depot.</p>`
      : html`<${Problem} error=${error} />`}
    <ol>${seals.toReversed().map((seal) => html`<${Seal} key=${seal.dot} seal=${seal} item=${item} />`)}</ol>
  </section>`;
}

// valuesAt returns the values that an item has at a path, or the fields that it has inside that, as text.
function valuesAt(item, path) {
  const inConflict = item.conflicts?.find((conflict) => conflict.path === path)?.values.map(({ value }) => value);
  return inConflict ?? rowsOf(item).filter((row) => row.path === path || row.path.startsWith(`${path}/`))
    .map((row) => (row.path === path ? row.value : `${label(row.path.slice(path.length))}: ${row.value}`));
}

const Values = ({ as, values }) => values.length === 0
  ? html`<span class="quiet">none</span>`
  : values.map((value) => html`<${as}><code>${excerpt({ value }, charactersMax)}</code><//>`);

function Seal({ seal, item }) {
  return html`<li>
    <p class="bar">
      <span>Sealed at <b>${seal.member}</b>${seal.author && ` by ${seal.author}`}, <${Saved} source=${seal} /></span>
      ${!seal.in_force && html`<span class="badge">no longer in force</span>`}
    </p>
    ${seal.in_force && seal.differs.length > 0 && html`<table>
      <thead><tr><td></td><th scope="col">signed</th><th scope="col">now</th></tr></thead>
      <tbody>${seal.differs.map((path) => html`<tr>
        <th scope="row">${label(path)}</th>
        <td><${Values} as="ins" values=${valuesAt(seal, path)} /></td>
        <td><${Values} as="del" values=${valuesAt(item, path)} /></td>
      </tr>`)}</tbody>
    </table>`}
    <details>
      <summary>As it was signed</summary>
      <pre>${excerpt({ value: indent(seal.doc) }, documentCharactersMax)}</pre>
    </details>
  </li>`;
}
