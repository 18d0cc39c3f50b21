// The preview of an undo: which records it would put right, and what it would leave for a person. It writes nothing.
import { go, html, link, Problem, submitted, useState, useTask } from "./ui.js";
import { count, sentence } from "./format.js";
import { compact, elements, fields } from "./json.js";
import { Changes, Coverage, keepText } from "./timeline.js";

// One press reads up to pagesAtOnce, and the first recordsShown are drawn.
const pagesAtOnce = 20, recordsShown = 100;

// readPage keeps each value as text, so that no number is rounded.
function readPage(json) {
  const page = JSON.parse(json), text = fields(compact(json));
  elements(text.get("ops")).forEach((op, i) => {
    keepText(page.ops[i].diff, fields(op).get("diff"), "before", "after");
  });
  keepText(page.left, text.get("left"), "now", "old");
  return page;
}

// local spells a time as an input of that type takes it.
function local(time) {
  const at = new Date(time);
  return Number.isNaN(at.getTime()) ? "" : new Date(at - at.getTimezoneOffset() * 60_000).toISOString().slice(0, -1);
}

export function Undo({ api, route: { author = "", prefix = "", since = "", until = "" } }) {
  const utc = (time) => time && new Date(time).toISOString();
  const choose = (form) => go({ view: "undo", ...form, since: utc(form.since), until: utc(form.until) });
  const chosen = { author, prefix, since, ...(until && { until }) };
  return html`<section class="card undo" key=${JSON.stringify(chosen)}>
    <header><h2>Preview an undo</h2></header>
    <form onSubmit=${submitted(choose)}>
      <label>The edits of<input name="author" required defaultValue=${author} /></label>
      <label>to keys that start with<input name="prefix" defaultValue=${prefix} /></label>
      <label>since<input name="since" type="datetime-local" step="0.001" required defaultValue=${local(since)} /></label>
      <label>until<input name="until" type="datetime-local" step="0.001" defaultValue=${local(until)} /></label>
      <button class="primary">Preview</button>
    </form>
    ${author && since && html`<${Preview} api=${api} chosen=${chosen} />`}
  </section>`;
}

const nothing = { edits: 0, records: 0, fields: 0, ops: [], left: [] };

const adding = (sum, page) => ({
  last: page,
  edits: sum.edits + page.edits,
  records: sum.records + page.ops.length,
  fields: sum.fields + page.left.length,
  ops: sum.ops.concat(page.ops).slice(0, recordsShown),
  left: sum.left.concat(page.left).slice(0, recordsShown),
});

function Preview({ api, chosen }) {
  const [{ sum, error, loading }, setState] = useState({ sum: nothing, loading: true });
  const [presses, setPresses] = useState(0);
  useTask(async (signal) => {
    let read = sum;
    try {
      for (let n = 0; loading && n < pagesAtOnce && (!read.last || read.last.next); n++) {
        const body = JSON.stringify({ ...chosen, after: read.last?.next, despite_gaps: true });
        read = adding(read, readPage(await api.post("v1/undo", body, signal)));
        if (!signal.aborted) setState({ sum: read, loading: true });
      }
      if (loading && !signal.aborted) setState({ sum: read });
    } catch (failure) {
      if (!signal.aborted) setState({ sum: read, error: failure });
    }
  }, [presses]);
  const more = () => {
    setState({ sum, loading: true });
    setPresses(presses + 1);
  };
  const whole = sum.last && !sum.last.next;
  return html`
    ${sum.last && html`<${Coverage} page=${sum.last} />
      <p class="total" role="status">${whole ? "Of" : "So far, of"} ${count(sum.edits, "edit")}, an undo would
        put ${count(sum.records, "record")} right, and leave ${count(sum.fields, "field")} for a person.</p>`}
    <${Problem} error=${error} />
    ${loading && html`<p class="quiet">Asking an archive…</p>`}
    ${!loading && !whole && html`<p class="bar"><button onClick=${more}>${error ? "Try again" : "Go on"}</button></p>`}
    ${sum.records > 0 && html`<p>Nothing has been written. To do it, run <code class="command">${command(chosen)}</code></p>`}
    <${List} name="left" title="Left for a person" total=${sum.fields} items=${sum.left.map((left) => html`<li>
      <p><${Key} name=${left.key} docs=${left.document} /> <span class="quiet">${sentence(left.detail)}</span></p>
      <${Changes} diff=${[{ path: left.path, before: left.now, after: left.old }]} between="was" />
    </li>`)} />
    <${List} name="ops" title="Put right" total=${sum.records} items=${sum.ops.map(({ op, key, diff }) => html`<li>
      <p><${Key} name=${key} docs=${op === "patch" || op === "delete_doc"} />
        ${op.startsWith("delete") && html` <span class="badge">deleted</span>`}</p>
      <${Changes} diff=${diff} />
    </li>`)} />`;
}

const Key = ({ name, docs }) => html`<a href=${link({ view: docs ? "documents" : "records", key: name })}>${name}</a>`;

const List = ({ name, title, total, items }) => total > 0 && html`<div class="timeline ${name}">
  <h3>${title}${total > items.length && `: the first ${items.length}`}</h3>
  <ol>${items}</ol>
</div>`;

// command quotes what was typed, since it will be pasted into a shell.
function command(chosen) {
  const word = (text) => (/^[\w./:@-]+$/.test(text) ? text : `'${text.replaceAll("'", "'\\''")}'`);
  return `depot undo ${Object.entries(chosen).map(([name, value]) => `--${name}=${word(value)}`).join(" ")} --apply`;
}
