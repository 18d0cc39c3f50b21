// A document, field by field. A save sends only the fields that were changed.
import { html, Saved, saveOnEnter, submitted, useLayoutEffect, useMemo, useRef } from "./ui.js";
import { count } from "./format.js";
import { changeOf, editOfAdded, elementProblem, emptyForm, formOrNull, nameProblem } from "./edits.js";
import { inside, isInteger, isPlain, label, outerOf, patchOf, replacing, rowsOf, setsOf } from "./fields.js";
import { looksLikeJSON } from "./json.js";

// An element of any further set is added as a field.
const setButtonsMax = 8;

export function Document({ item, form = emptyForm, setForm, write, children }) {
  const rows = useMemo(() => rowsOf(item), []);
  const sets = useMemo(() => new Set(setsOf(item.doc ?? "{}")), []);
  const edits = new Map(form.edits.map((edit) => [edit.path, edit])), { added } = form;
  const update = (part) => setForm(formOrNull({ ...form, ...part }));
  const editor = (path) => (edit) => {
    const others = form.edits.filter((other) => other.path !== path);
    update({ edits: edit ? [...others, { path, overtaken: edits.get(path)?.overtaken, ...edit }] : others });
  };
  const changeAdded = (i) => (field) => update({ added: field ? added.with(i, field) : added.toSpliced(i, 1) });
  const additions = added.map(editOfAdded).map(changeOf).map((change, i, all) =>
    ({ ...change, problem: change.problem ?? elementProblem(added[i], sets.has(outerOf(change.path))) ?? nameProblem(change, added[i].name, all, rows, item.conflicts, edits) }));
  const changes = [...form.edits.map(changeOf), ...additions];
  const faulty = changes.filter((change) => change.problem).map(({ path }) => label(path) || "the new field");
  const settled = (change) => {
    const conflict = edits.get(change.path)?.as !== "choice" && item.conflicts.find(({ path }) => path === change.path);
    return conflict ? { ...change, value: replacing(change.value, conflict.values.map((v) => v.value)) } : change;
  };
  return html`<form class="editor" onSubmit=${submitted(() => write({ value: patchOf(changes.map(settled)), changes }))}>
    ${item.doc === null && html`<p class="quiet">There is no such document. Add a field and save to make it.</p>`}
    ${item.partial && html`<p class="notice warning">This document is too large to read at once, and some changes are left out. Remove fields to see more.</p>`}
    <ul class="fields">
      ${item.missing && html`<p class="notice warning">This document lacks ${item.missing.join(", ")}, which its schema requires.
        It may have been deleted at one depot while it was edited at another. Add what it lacks, or delete it.</p>`}
      ${item.conflicts.map((conflict, i) => html`<${Contested} key=${conflict.path} id="conflict-${i}" conflict=${conflict} edit=${edits.get(conflict.path)}
        outer=${item.conflicts.find(({ path }) => inside(conflict.path, path))} setEdit=${editor(conflict.path)} />`)}
      ${rows.map((row, i) => html`<${Field} key=${row.path} id="field-${i}" row=${row} edit=${edits.get(row.path)} setEdit=${editor(row.path)}
        isElement=${sets.has(outerOf(row.path))} />`)}
      ${added.map((field, i) => html`<${NewField} key=${i} field=${field} change=${additions[i]} setField=${changeAdded(i)} />`)}
    </ul>
    ${faulty.length > 0 && html`<p class="quiet">To save, first correct ${faulty.join(", ")}.</p>`}
    <div class="bar">
      <button class="primary" disabled=${faulty.length > 0 || changes.length === 0}>${changes.length > 0 ? `Save ${count(changes.length, "field")}` : "Save"}</button>
      <button type="button" onClick=${() => update({ added: [...added, { name: "", typed: "" }] })}>Add a field</button>
      ${Array.from(sets, (set) => html`<button type="button"
        onClick=${() => update({ added: [...added, { name: "", typed: "true", set }] })}>Add to ${label(set)}</button>`).slice(0, setButtonsMax)}
      ${children}
    </div>
  </form>`;
}

const Source = ({ source, source: { author, member } }) =>
  html`<span class="quiet source">${author && `${author} at `}<b>${member}</b>, <${Saved} source=${source} /></span>`;

// Text is a box as tall as its text, up to a screenful.
const Text = ({ value, onType, ...attributes }) => html`<textarea rows=${Math.min(Math.ceil(value.length / 30) + value.split("\n").length - 1 || 1, 20)}
  spellcheck=${false} value=${value} onInput=${(e) => onType(e.target.value)} onKeyPress=${saveOnEnter} ...${attributes}></textarea>`;

const typeNames = { '"': "text", "{": "an object", "[": "an array", t: "true or false", f: "true or false" };

// Reading says, under what was typed, how it is understood or why it cannot be saved.
function Reading({ edit, change = changeOf(edit), onType }) {
  const { as, typed } = edit, { problem, value } = change;
  const notice = useRef();
  useLayoutEffect(() => {
    if (notice.current?.closest("li").contains(document.activeElement)) notice.current.scrollIntoView({ block: "nearest" });
  }, [problem]);
  if (problem) {
    const couldBeText = as !== "amount" && changeOf(edit).problem;
    return html`<p class="notice warning bar reading" role="status" ref=${notice}>
      <span>${problem}</span>
      ${couldBeText && html`<button type="button" onClick=${() => onType(JSON.stringify(typed))}>Make it text</button>`}
    </p>`;
  }
  if (as === "text" && (looksLikeJSON(typed) || typed.trim() === "null")) {
    return html`<p class="notice info reading" role="status">This field holds text, so this is text too, and not JSON.</p>`;
  }
  return ["text", "json", "either"].includes(as) && html`<p class="quiet reading">Type: ${typeNames[value[0]] ?? "a number"}</p>`;
}

// Field edits a string as its text, an element of a set by a tick, and any other value as JSON.
function Field({ id, row: { path, value, source }, edit, setEdit, isElement }) {
  const name = label(path), plain = isPlain(value), stored = plain ? JSON.parse(value) : value;
  const own = plain ? "text" : "json", as = edit?.as ?? own;
  const type = (typed) => setEdit(typed === stored && as === own ? null : { as, typed });
  const adding = as === "amount", removed = as === "removal", ticked = isElement && (!edit || removed);
  return html`<li class=${edit ? "edited" : ""} data-path=${path}>
    <label for=${id}>${name}</label>
    ${ticked && html`<input id=${id} class="element" type="checkbox" checked=${!removed} onChange=${() => setEdit(removed ? null : { as: "removal" })} />`}
    ${removed && !ticked && html`<del><code>${stored}</code></del>`}
    ${adding && html`<span class="bar"><code>${value} +</code><input id=${id} value=${edit.typed} onInput=${(e) => type(e.target.value)} /></span>`}
    ${!removed && !adding && !ticked && html`<${Text} id=${id} value=${edit?.typed ?? stored} onType=${type} />`}
    ${edit?.overtaken && !removed && !adding && html`<p class="notice warning reading overtaken">Saving replaces the latest value: <code>${stored}</code></p>`}
    ${edit && html`<${Reading} edit=${edit} onType=${type} />`}
    ${isElement && !ticked && html`<p class="notice info reading">With any value, even false, this stays an element of ${label(outerOf(path))}. To take it out, undo this and untick it.</p>`}
    <span class="bar about">
      ${source && html`<${Source} source=${source} />`}
      ${isInteger(value) && !edit && html`<button type="button" class="plain" onClick=${() => setEdit({ as: "amount", typed: "1" })}>Add to<span class="spoken"> ${name}</span>…</button>`}
      ${isElement && !edit && html`<button type="button" class="plain" onClick=${() => setEdit({ as: "json", typed: value })}>Give<span class="spoken"> ${name}</span> a value…</button>`}
      <button key="undo" type="button" class="plain" onClick=${() => setEdit(edit ? null : { as: "removal" })}>${edit ? "Undo" : "Remove"}<span class="spoken"> ${name}</span></button>
    </span>
  </li>`;
}

// Contested shows every value of a field that is in conflict. None is chosen in advance: a default would discard a crew's edit unnoticed.
function Contested({ id, conflict: { path, values }, outer, edit, setEdit }) {
  const name = label(path), chosen = edit?.as === "choice" ? edit.typed : undefined, removed = edit?.as === "removal";
  const isTyped = edit && !chosen && !removed;
  const type = (typed) => setEdit(typed ? { as: isTyped ? edit.as : "either", typed } : null);
  return html`<li class="contested" data-path=${path} role="group" aria-labelledby=${id}>
    <span id=${id}><b>${name}</b> <span class="badge">${values.length} values</span></span>
    <div class="choices">
      ${values.map((v) => html`<label>
        <input type="radio" name=${id} checked=${chosen === v.value} disabled=${Boolean(outer)} onChange=${() => setEdit({ as: "choice", typed: v.value })} />
        <span><code>${v.value}</code><${Source} source=${v} /></span>
      </label>`)}
      ${outer
        ? html`<p class="quiet">Resolve ${label(outer.path)} first.</p>`
        : html`<${Text} aria-label="Another value for ${name}" placeholder="Or type another value" value=${isTyped ? edit.typed : ""} onType=${type} />`}
    </div>
    ${isTyped && html`<${Reading} edit=${edit} onType=${type} />`}
    ${(removed || chosen === "null") && html`<p class="notice info reading">Saving removes this field, with all its values.</p>`}
    ${!outer && html`<span class="bar about">
      <button type="button" class="plain" onClick=${() => setEdit(edit ? null : { as: "removal" })}>${edit ? "Undo" : "Remove"}<span class="spoken"> ${name}</span></button>
    </span>`}
  </li>`;
}

function NewField({ field, change, setField }) {
  const name = useRef(), type = (typed) => setField({ ...field, typed });
  useLayoutEffect(() => void (field.name === "" && (field.set || field.typed === "") && name.current.focus()), []);
  // Enter in the name would otherwise save the field before it has a value.
  const moveOn = (event) => {
    if (event.key !== "Enter") return;
    event.preventDefault();
    name.current.nextElementSibling.focus();
  };
  const undo = html`<span class="bar about">
    <button type="button" class="plain" onClick=${() => setField(null)}>Undo<span class="spoken"> the new field</span></button>
  </span>`;
  if (field.set) {
    return html`<li class="edited new">
      <span>${label(field.set)}</span>
      <input aria-label="New element of ${label(field.set)}" placeholder="New element" spellcheck=${false} ref=${name} value=${field.name}
        onInput=${(e) => setField({ ...field, name: e.target.value })} />
      ${change.problem && html`<p class="notice warning reading" role="status">${change.problem}</p>`}
      ${undo}
    </li>`;
  }
  return html`<li class="edited new">
    <input aria-label="Name of the new field" placeholder="name, or brakes/pads" spellcheck=${false} ref=${name} value=${field.name}
      onInput=${(e) => setField({ ...field, name: e.target.value })} onKeyPress=${moveOn} />
    <${Text} aria-label="Value of the new field" placeholder="Text, or JSON" value=${field.typed} onType=${type} />
    <${Reading} edit=${editOfAdded(field)} change=${change} onType=${type} />
    ${undo}
  </li>`;
}
