// Finding documents: what a typed word may mean, and the form that says exactly what to find.
import { label } from "./fields.js";
import { interpret } from "./meanings.js";
import { describe, operators, queryOf, routeOf } from "./query.js";
import { Results } from "./results.js";
import { go, html, link, Problem, useState, useTask } from "./ui.js";

// More fields than this are for the form to name.
const offersMax = 20;

export function Search({ api, route, indexes, listing }) {
  const { find } = route;
  const [meaning, setMeaning] = useState();
  const [applied, setApplied] = useState(0); // the same conditions again change no route
  useTask(
    async (signal) => {
      const found = find && (await interpret(api, find, signal).catch((error) => ({ error })));
      if (!signal.aborted) setMeaning(found);
    },
    [listing],
  );
  const choices = [...(meaning?.hits ?? []), ...(meaning?.others?.filter((query) => query.likely) ?? [])].slice(
    0,
    offersMax,
  );
  const query = queryOf(route) ?? choices[0];
  const name = query && JSON.stringify(routeOf(query));
  const Choice = (choice, text) => html`<a href=${link({ ...route, ...routeOf(choice) })}
    aria-current=${JSON.stringify(routeOf(choice)) === name ? "true" : null}>${text}</a>`;
  const others = meaning?.others?.filter((query) => !query.likely).slice(0, offersMax) ?? [];
  return html`
    <${Problem} error=${meaning?.error} />
    ${find && !meaning && html`<p class="quiet" role="status">Looking…</p>`}
    ${
      choices.length > 1 &&
      html`<nav class="chips" aria-label="Where it was found">${choices.map((c) => Choice(c, describe(c)))}</nav>`
    }
    ${
      meaning?.hits &&
      html`<details class="elsewhere" open=${!query}>
        <summary>${choices.length === 0 ? `A quick search did not find “${find}”.` : "Look in another field"}</summary>
        <p class="quiet">Searched: ${[meaning.whole ? "keys" : "the first kinds of key", ...meaning.searched].join(", ")}.
          ${others.length > 0 && " These fields have no index that is ready, so they take longer:"}</p>
        <p class="chips">${others.map((q) => Choice(q, `${q.where[0][0]}${q.under && ` in ${q.under}`}`))}</p>
      </details>`
    }
    ${(!find || meaning) && html`<${Conditions} key=${`form ${name}`} query=${query} indexes=${indexes} route=${route} open=${!find} onApply=${() => setApplied(applied + 1)} />`}
    ${query && html`<${Results} key=${name} api=${api} query=${query} route=${route} indexes=${indexes} listing=${listing + applied} />`}`;
}

const blank = ["", "is", ""];
const plainText = { spellcheck: false, autocomplete: "off", autocapitalize: "off" };

function Conditions({ query, indexes, route, open, onApply }) {
  const [under, setUnder] = useState(query?.under ?? "");
  const [rows, setRows] = useState(query?.where.length > 0 ? query.where : [blank]);
  const edit = (i, part) => (event) => setRows(rows.with(i, rows[i].with(part, event.target.value)));
  const submit = (event) => {
    event.preventDefault();
    const where = rows.map((row) => row.map((part) => part.trim())).filter(([field]) => field);
    go({ view: route.view, key: route.key, ...routeOf({ under, where }) });
    onApply();
  };
  const options = (values) => Array.from(new Set(values), (value) => html`<option value=${value} />`);
  return html`<details class="refine" open=${open}>
    <summary>Change the conditions</summary>
    <form onSubmit=${submit}>
      <label class="bar">Keys begin with
        <input name="under" list="prefixes" placeholder="wagon/" value=${under} onInput=${(e) => setUnder(e.target.value)} ...${plainText} />
      </label>
      ${rows.map(
        ([field, operator, text], i) => html`<div class="bar condition" role="group" aria-label="Condition ${i + 1}">
          <input name="field" list="indexed" aria-label="Field" placeholder="Field" required=${Boolean(text)} value=${field} onInput=${edit(i, 0)} ...${plainText} />
          <select aria-label="Comparison" value=${operator} onChange=${edit(i, 1)}>
            ${Object.entries(operators).map(([value, words]) => html`<option value=${value}>${words}</option>`)}
          </select>
          <input name="value" aria-label="Value" placeholder="Value" value=${text} onInput=${edit(i, 2)} ...${plainText} />
          ${rows.length > 1 && html`<button type="button" class="plain" onClick=${() => setRows(rows.toSpliced(i, 1))}>Drop</button>`}
        </div>`,
      )}
      <div class="bar">
        <button class="primary">Apply</button>
        <button type="button" onClick=${() => setRows([...rows, blank])}>Add a condition</button>
      </div>
      <datalist id="prefixes">${options(indexes.map((index) => index.prefix))}</datalist>
      <datalist id="indexed">${options(indexes.flatMap((index) => index.fields.map(label)))}</datalist>
    </form>
  </details>`;
}
