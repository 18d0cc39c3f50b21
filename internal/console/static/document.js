// A document, field by field. A save sends only the fields that were changed.
import { html, submitted, useMemo, useState } from "./ui.js";
import { count, moment } from "./format.js";
import { guess, inside, isInteger, isPlain, label, patchOf, rowsOf } from "./fields.js";
import { compact, isJSON } from "./json.js";

export function Document({ item, write, onEdit, children }) {
  const rows = useMemo(() => rowsOf(item), []);
  // An edit is {path, value} or {path, amount}, with what was typed, and its problem if it has one.
  const [edits, setEdits] = useState(new Map());
  const [added, setAdded] = useState([]); // {name, typed} for each new field
  const editor = (path) => (edit) => {
    onEdit();
    const others = [...edits].filter(([other]) => other !== path);
    setEdits(new Map(edit ? [...others, [path, { path, ...edit }]] : others));
  };
  const additions = added.map(({ name, typed }) => ({ path: "/" + name, value: guess(typed) }));
  const changes = [...edits.values(), ...additions];
  const problem = [...edits.values()].find((edit) => edit.problem)?.problem ?? clash(additions, rows, item.conflicts, edits);
  const add = () => {
    onEdit();
    setAdded([...added, { name: "", typed: "" }]);
  };
  const changeAdded = (i) => (field) => setAdded(field ? added.with(i, field) : added.toSpliced(i, 1));
  return html`<form class="editor" onSubmit=${submitted(() => write({ value: patchOf(changes), changes }))}>
    ${item.doc === null && html`<p class="quiet">There is no such document. Add a field and save to make it.</p>`}
    ${item.partial && html`<p class="notice warning">This document is too large to read at once, and some changes are left out. Remove fields to see more.</p>`}
    <ul class="fields">
      ${item.conflicts.map((conflict, i) => html`<${Contested} key=${conflict.path} id="conflict-${i}" conflict=${conflict} edit=${edits.get(conflict.path)}
        outer=${item.conflicts.find(({ path }) => inside(conflict.path, path))} setEdit=${editor(conflict.path)} />`)}
      ${rows.map((row, i) => html`<${Field} key=${row.path} id="field-${i}" row=${row} edit=${edits.get(row.path)} setEdit=${editor(row.path)} />`)}
      ${added.map((field, i) => html`<${NewField} key=${i} field=${field} setField=${changeAdded(i)} />`)}
    </ul>
    ${problem && html`<p class="notice warning" role="status">${problem}</p>`}
    <div class="bar">
      <button class="primary" disabled=${problem || changes.length === 0}>${changes.length > 0 ? `Save ${count(changes.length, "field")}` : "Save"}</button>
      <button type="button" onClick=${add}>Add a field</button>
      ${children}
    </div>
  </form>`;
}

// clash says why the new fields cannot be saved: one would replace a value without saying so.
function clash(additions, rows, conflicts, edits) {
  const taken = [...rows, ...conflicts, ...additions];
  for (const addition of additions) {
    if (addition.path === "/") return "Give the new field a name.";
    const isOpen = (other) => rows.includes(other) && other.value === "{}" && !edits.has(other.path);
    const other = taken.find((other) => other !== addition &&
      (other.path === addition.path || inside(other.path, addition.path) || inside(addition.path, other.path) && !isOpen(other)));
    if (other) return `There is already a field ${label(other.path)}.`;
  }
}

const Source = ({ source: { author, member, time } }) =>
  html`<span class="quiet source">${author && `${author} at `}<b>${member}</b>, <time datetime=${time}>${moment(time)}</time></span>`;

// Text is a box as tall as its text, up to a screenful.
const Text = ({ value, onType, ...attributes }) => html`<textarea rows=${Math.min(Math.ceil(value.length / 30) + value.split("\n").length - 1 || 1, 20)}
  spellcheck=${false} value=${value} onInput=${(e) => onType(e.target.value)} ...${attributes}></textarea>`;

// Field edits a string as its text, and any other value as JSON.
function Field({ id, row: { path, value, source }, edit, setEdit }) {
  const name = label(path), plain = isPlain(value), stored = plain ? JSON.parse(value) : value;
  const type = (typed) => {
    if (typed === stored) setEdit(null);
    else if (plain || isJSON(typed)) setEdit({ typed, value: plain ? JSON.stringify(typed) : compact(typed) });
    else setEdit({ typed, problem: `${name} must be JSON. Text goes in "quotes".` });
  };
  const addTo = (typed) => setEdit(/^\s*[-+]?\d+\s*$/.test(typed)
    ? { typed, amount: String(BigInt(typed)) }
    : { typed, amount: "", problem: `Add a whole number to ${name}, such as 1 or -4.` });
  const adding = edit?.amount !== undefined, removed = edit && edit.typed === undefined;
  return html`<li class=${edit ? "edited" : ""} data-path=${path}>
    <label for=${id}>${name}</label>
    ${removed && html`<del><code>${stored}</code></del>`}
    ${adding && html`<span class="bar"><code>${value} +</code><input id=${id} value=${edit.typed} onInput=${(e) => addTo(e.target.value)} /></span>`}
    ${!removed && !adding && html`<${Text} id=${id} value=${edit?.typed ?? stored} onType=${type} />`}
    <span class="bar about">
      ${source && html`<${Source} source=${source} />`}
      ${isInteger(value) && !edit && html`<button type="button" class="plain" onClick=${() => addTo("1")}>Add to<span class="spoken"> ${name}</span>…</button>`}
      <button key="undo" type="button" class="plain" onClick=${() => setEdit(edit ? null : { value: "null" })}>${edit ? "Undo" : "Remove"}<span class="spoken"> ${name}</span></button>
    </span>
  </li>`;
}

// Contested shows every value of a field that is in conflict. None is chosen in advance: a default would discard a crew's edit unnoticed.
function Contested({ id, conflict: { path, values }, outer, edit, setEdit }) {
  const name = label(path);
  // An empty object replaces the field's other values, and leaves alone the fields that are inside it.
  const choose = (choice, { value }) => setEdit({ choice, value: value.startsWith("{") ? "{}" : value, chosen: value });
  return html`<li class="contested" data-path=${path} role="group" aria-labelledby=${id}>
    <span id=${id}><b>${name}</b> <span class="badge">${values.length} values</span></span>
    <div class="choices">
      ${values.map((v, i) => html`<label>
        <input type="radio" name=${id} checked=${edit?.choice === i} disabled=${Boolean(outer)} onChange=${() => choose(i, v)} />
        <span><code>${v.value}</code><${Source} source=${v} /></span>
      </label>`)}
      ${outer
        ? html`<p class="quiet">Resolve ${label(outer.path)} first.</p>`
        : html`<${Text} aria-label="Another value for ${name}" placeholder="Or type another value" value=${edit?.typed ?? ""} onType=${(typed) => setEdit(typed ? { typed, value: guess(typed) } : null)} />`}
    </div>
    ${edit && html`<span class="bar about"><button type="button" class="plain" onClick=${() => setEdit(null)}>Undo<span class="spoken"> ${name}</span></button></span>`}
  </li>`;
}

const focus = (element) => element?.focus();

const NewField = ({ field, setField }) => html`<li class="edited new">
  <input aria-label="Name of the new field" placeholder="name, or brakes/pads" spellcheck=${false} ref=${focus} value=${field.name} onInput=${(e) => setField({ ...field, name: e.target.value })} />
  <${Text} aria-label="Value of the new field" placeholder="Text, or JSON" value=${field.typed} onType=${(typed) => setField({ ...field, typed })} />
  <span class="bar about">
    <span class="quiet source">${isJSON(field.typed) ? "Saved as JSON" : "Saved as text"}</span>
    <button type="button" class="plain" onClick=${() => setField(null)}>Undo<span class="spoken"> the new field</span></button>
  </span>
</li>`;
