// Documents as a table, with a column for each field.
import { inside, label, pointer, valueAt } from "./fields.js";
import { count, excerpt } from "./format.js";
import { fields } from "./json.js";
import { pathOf } from "./query.js";
import { html, link, useMemo } from "./ui.js";

// Beyond these, a record must be opened to see the rest.
const columnsMax = 7;
const cellCharactersMax = 80;

// columnsOf returns the paths that the query names, and then the commonest fields.
function columnsOf(items, query) {
  const paths = items.flatMap(({ doc, conflicts }) => [
    ...Array.from(fields(doc).keys(), (name) => pointer([name])),
    ...conflicts.map(({ path }) => path),
  ]);
  const uses = Map.groupBy(paths, (path) => path);
  const commonest = [...uses.keys()].sort((a, b) => uses.get(b).length - uses.get(a).length || a.localeCompare(b));
  return [...new Set([...query.where.map(([field]) => pathOf(field)), ...commonest])].slice(0, columnsMax);
}

// cellOf returns every value that a document has at a path, and whether a conflict touches it.
function cellOf({ doc, conflicts }, path) {
  const around = conflicts.filter((c) => c.path === path || inside(path, c.path));
  const rivals = around.flatMap((c) => c.values.map(({ value }) => valueAt(value, path.slice(c.path.length))));
  const values = [valueAt(doc, path), ...rivals].filter((value) => value !== undefined);
  return {
    path,
    texts: values.map(wording),
    contested: around.length > 0 || conflicts.some((c) => inside(c.path, path)),
  };
}

// wording shows a string with no quotes, and a set as its names.
function wording(json) {
  const members = fields(json);
  const isSet = members?.size > 0 && [...members.values()].every((value) => value === "true");
  const value = isSet ? [...members.keys()].join(", ") : json.startsWith('"') ? JSON.parse(json) : json;
  return excerpt({ value }, cellCharactersMax);
}

export function FieldTable({ items, query, route }) {
  const [columns, rows] = useMemo(() => {
    const columns = columnsOf(items, query);
    return [columns, items.map((item) => ({ ...item, cells: columns.map((path) => cellOf(item, path)) }))];
  }, [items]);
  return html`<div class="results"><table>
    <thead><tr><th scope="col">Key</th>${columns.map((path) => html`<th scope="col">${label(path)}</th>`)}</tr></thead>
    <tbody>${rows.map(
      ({ key, conflicts, cells }) => html`<tr key=${key}>
        <th scope="row">
          <a href=${link({ ...route, key })} aria-current=${key === route.key ? "true" : null}>${key}</a>
          ${conflicts.length > 0 && html` <span class="badge">${count(conflicts.length, "conflict")}</span>`}
        </th>
        ${cells.map(Cell)}
      </tr>`,
    )}</tbody>
  </table></div>`;
}

const Cell = ({ path, texts, contested }) =>
  html`<td data-field=${label(path)} class=${contested ? "contested" : null}>${
    texts.length > 0 && html`<span>${texts.map((text, i) => html`${i > 0 && html` <i>or</i> `}${text}`)}</span>`
  }</td>`;
