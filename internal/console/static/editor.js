// The text box for a value.
import { html, saveOnEnter, submitted, useMemo } from "./ui.js";
import { compact, indent, isJSON, syntaxError } from "./json.js";

const opensJSON = (text) => /^\s*[{[]/.test(text);

// layOut returns a stored value as the box shows it. Compact JSON is laid out for reading, and saved compact again.
export function layOut(stored) {
  const json = opensJSON(stored) && isJSON(stored), packed = json && compact(stored) === stored;
  return { json, packed, original: packed ? indent(stored) : stored };
}

// useText returns the state of a box that shows stored, or typed if there is any. onType is given undefined for none.
export function useText(stored, typed, onType) {
  const { json, packed, original } = useMemo(() => layOut(stored), [stored]);
  const text = typed ?? original, edited = text !== original;
  const broken = edited && (json || opensJSON(text)) && !isJSON(text);
  let warning = broken && `This is broken JSON. ${syntaxError(text)}.`;
  if (stored.includes("\r")) warning ||= "A browser turns this value's carriage returns into line feeds when you edit it.";
  const type = (text) => onType(text === original ? undefined : text);
  return { text, type, warning, edited, value: () => (packed && !broken ? compact(text) : text) };
}

// rebaseValue carries a value's form, {typed, choices}, over from the read `base` to the read `latest`.
// Choices name siblings by their place, so they are dropped if the siblings have changed.
export function rebaseValue(form, base, latest) {
  const dots = (item) => item.siblings.map((s) => s.dot).join(" ");
  if (dots(base) === dots(latest)) return { form, notes: [] };
  const { typed } = form, stored = latest.siblings.length === 1 ? latest.siblings[0].value : undefined;
  if (typed === undefined) return { form: null, notes: ["The siblings have changed, so your choices are cleared."] };
  const isSaved = stored !== undefined && (typed === stored || typed === layOut(stored).original);
  return { form: isSaved ? null : { typed, overtaken: true }, notes: [] };
}

export function Editor({ label, box, action, ready, write, children }) {
  const rows = Math.min(Math.max(box.text.split("\n").length + 1, 5), 24);
  return html`<form class="editor" onSubmit=${submitted(() => write({ value: box.value() }))}>
    <label for="value">${label}</label>
    <textarea id="value" rows=${rows} spellcheck=${false} value=${box.text} onInput=${(e) => box.type(e.target.value)}
      onKeyPress=${box.warning ? undefined : saveOnEnter}></textarea>
    ${box.warning && html`<p class="notice warning" role="status">${box.warning}</p>`}
    <div class="bar">
      <button class="primary" disabled=${!ready}>${action}${box.warning && " anyway"}</button>
      ${box.edited && html`<button type="button" onClick=${() => box.type(undefined)}>Undo my typing</button>`}
      ${children}
    </div>
  </form>`;
}
