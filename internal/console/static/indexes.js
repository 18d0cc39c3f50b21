// The cluster's indexes, and how far this depot has built each.
import { label } from "./fields.js";
import { bytes, count } from "./format.js";
import { pathOf } from "./query.js";
import { html, Problem, useState } from "./ui.js";

// useChange returns a function that declares or deletes an index, and why the last such call failed.
function useChange(api, onChanged) {
  const [error, setError] = useState();
  const explain = (error) =>
    error.code === "forbidden" ? { message: "Only an administrator's token can declare or delete an index." } : error;
  const change = (name, declaration) => {
    setError(undefined);
    return api.setIndex(name, declaration).then(onChanged, (error) => setError(explain(error)));
  };
  return [change, error];
}

export const Progress = ({ index: { name, progress, documents } }) => html`<span class="building">
  <progress aria-label="Building ${name}" value=${progress}></progress>
  <span>building, ${Math.floor(100 * progress)}% (${count(documents, "document")} read)</span>
</span>`;

// From this lag, in seconds, searches may be refused.
const lagShown = 10;

function readiness(index) {
  if (index.failing) return "failing: check this depot's disk";
  if (index.lag_seconds >= lagShown) return `behind by ${count(index.lag_seconds, "second")}`;
  return index.state === "ready" ? "ready" : html`<${Progress} index=${index} />`;
}

const shellWord = (word) => (/^[\w/.=-]+$/.test(word) ? word : `'${word.replaceAll("'", "'\\''")}'`);

// Declare offers the index that a search lacks, and the command for someone who may not declare it to pass on.
export function Declare({ api, index: { name, prefix, fields }, onDeclared }) {
  const [change, error] = useChange(api, onDeclared);
  return html`
    <p class="bar">
      <button onClick=${() => change(name, { prefix, fields })}>Declare an index</button>
      <span>or ask an administrator to run <code>depot index create ${[name, `--prefix=${prefix}`, ...fields].map(shellWord).join(" ")}</code></span>
    </p>
    <${Problem} error=${error} />`;
}

export function Indexes({ api, indexes, onChanged }) {
  const [changes, setChanges] = useState(0);
  const [doomed, setDoomed] = useState(); // the index that the user is asked about deleting
  const [change, error] = useChange(api, () => {
    setChanges(changes + 1);
    setDoomed(undefined);
    onChanged();
  });
  const declare = (event) => {
    event.preventDefault();
    const { name, prefix, fields } = Object.fromEntries(new FormData(event.currentTarget));
    const names = fields.split(",").map((field) => field.trim());
    change(name, { prefix, fields: names.filter(Boolean).map(pathOf) });
  };
  const Row = (index) => html`<tr key=${index.name}>
    <th scope="row">${index.name}</th>
    <td data-field="Keys">${index.prefix || "all"}</td>
    <td data-field="Fields">${index.fields.map(label).join(", ")}</td>
    <td data-field="State" class="readiness">${readiness(index)}</td>
    <td data-field="Size">${bytes(index.bytes)}</td>
    <td><span class="bar">
      <button onClick=${() => setDoomed(doomed === index.name ? undefined : index.name)}>
        ${doomed === index.name ? "Cancel" : "Delete…"}<span class="spoken"> ${index.name}</span>
      </button>
      ${doomed === index.name && html`<button class="danger" onClick=${() => change(index.name)}>Delete at every depot</button>`}
    </span></td>
  </tr>`;
  return html`
    <${Problem} error=${error} />
    <section class="card indexes">
      <h2>Indexes</h2>
      <p class="quiet">An index makes a search by its fields quick. Each depot builds its own, and these are this depot's.</p>
      ${
        indexes.length === 0
          ? html`<p>There are none yet.</p>`
          : html`<div class="results"><table>
            <thead><tr><th>Name</th><th>Keys</th><th>Fields</th><th>State</th><th>Size</th><td></td></tr></thead>
            <tbody>${indexes.map(Row)}</tbody>
          </table></div>`
      }
    </section>
    <form class="card declare" key=${changes} onSubmit=${declare} autocomplete="off" autocapitalize="off" spellcheck=${false}>
      <h2>A new index</h2>
      <div class="bar">
        <label>Name<input name="name" required pattern="[a-zA-Z0-9][\\w.\\-]*" title="Letters, digits, dots, dashes and underscores" placeholder="by-batch" /></label>
        <label>Keys begin with<input name="prefix" placeholder="part/" /></label>
        <label>Fields, up to four<input name="fields" required placeholder="batch, due" /></label>
        <button class="primary">Declare</button>
      </div>
      <p class="quiet">A search can use it if it names the first field.</p>
    </form>`;
}
