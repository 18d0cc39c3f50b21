// Siblings side by side: keep one whole, or merge them field by field.
import { html, Saved, useMemo } from "./ui.js";
import { count, excerpt } from "./format.js";
import { Editor, useText } from "./editor.js";
import { compare, leaves, merge } from "./json.js";

// Past this many cells the siblings are shown whole, which a browser can still draw.
const cellsMax = 20_000;

export function Conflict({ siblings, form = {}, setForm, write, children }) {
  const tree = useMemo(() => {
    const tree = compare(siblings.map((s) => s.value));
    return tree && leaves(tree).length * siblings.length <= cellsMax ? tree : null;
  }, []);
  const rows = tree ? leaves(tree) : [], differing = rows.filter((row) => row.differs);
  // No field is chosen in advance: a default would discard a crew's edit unnoticed.
  const { choices = {} } = form; // from a row's number to a sibling's
  const open = differing.length - Object.keys(choices).length;
  const numbers = new Map(rows.map((row, n) => [row, n]));
  const merged = tree ? merge(tree, (row) => (row.differs ? choices[numbers.get(row)] : 0)) : "";
  const type = (typed) => setForm(typed !== undefined || form.choices ? { choices: form.choices, typed } : null);
  const box = useText(merged, form.typed, type);
  const choose = (row, i) => setForm({ choices: { ...choices, [numbers.get(row)]: i } });
  return html`
    <p class="quiet">${siblings.length} siblings, saved without seeing each other.${" "}
      ${differing.length > 0 ? `Keep one, or choose a value for the ${count(differing.length, "marked field")}.` : "Keep one, or write what replaces them."}</p>
    <div class="siblings" tabindex="0" role="region" aria-label="Siblings">
      <table>
        <thead><tr><td></td>${siblings.map((s) => html`<th scope="col">${s.member}${s.author && html`<span class="quiet"> by ${s.author}</span>`}<${Saved} class="quiet" source=${s} /></th>`)}</tr></thead>
        <tbody>
          ${tree
            ? rows.map((row, n) => html`<${Field} row=${row} group="field-${n}" siblings=${siblings} chosen=${choices[n]} locked=${box.edited} choose=${choose} />`)
            : html`<tr><th scope="row">value</th>${siblings.map((s) => html`<td data-member=${s.member}><pre>${excerpt(s, Infinity)}</pre></td>`)}</tr>`}
        </tbody>
        <tfoot><tr><td></td>${siblings.map((s) => html`<td><button onClick=${() => write(s)}>Keep ${s.member}'s</button></td>`)}</tr></tfoot>
      </table>
    </div>
    <${Editor} label=${open > 0 && !box.edited ? `Merged value (${count(open, "field")} still to choose)` : "Merged value"}
      box=${box} action="Save merged" ready=${box.edited || (tree && open === 0)} write=${write}>${children}<//>`;
}

function Field({ row, group, siblings, chosen, locked, choose }) {
  const name = row.path.join(".");
  const text = (value) => (value === undefined ? html`<i class="quiet">absent</i>` : html`<code>${value}</code>`);
  if (!row.differs) return html`<tr><th scope="row">${name}</th>${row.values.map((value, i) => html`<td class="quiet" data-member=${siblings[i].member}>${text(value)}</td>`)}</tr>`;
  return html`<tr class="differs">
    <th scope="row">${name}<span class="spoken"> differs</span></th>
    ${row.values.map((value, i) => html`<td data-member=${siblings[i].member}><label>
      <input type="radio" name=${group} checked=${chosen === i} disabled=${locked} onChange=${() => choose(row, i)} />
      <span class="spoken">${name} from ${siblings[i].member}: </span>${text(value)}
    </label></td>`)}
  </tr>`;
}
