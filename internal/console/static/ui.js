// What every view is made of: templates, polling and the address bar.
import { h } from "./lib/preact.mjs";
import { useEffect, useState } from "./lib/hooks.mjs";
import htm from "./lib/htm.mjs";
import { moment } from "./format.js";

export { useEffect, useLayoutEffect, useMemo, useRef, useState } from "./lib/hooks.mjs";

// Whatever is put into a template becomes a text node, never markup.
export const html = htm.bind(h);

export const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

// useEvent returns read(), and renders again whenever target has the event.
function useEvent(target, event, read) {
  const [value, setValue] = useState(read);
  useEffect(() => {
    const update = () => setValue(read());
    update();
    target.addEventListener(event, update);
    return () => target.removeEventListener(event, update);
  }, []);
  return value;
}

// useTask runs task(signal) while the page is visible, and afresh when deps change.
// All background work goes through here, so a hidden console costs its node nothing.
export function useTask(task, deps) {
  const visible = useEvent(document, "visibilitychange", () => !document.hidden);
  useEffect(() => {
    if (!visible) return;
    const control = new AbortController();
    task(control.signal);
    return () => control.abort();
  }, [visible, ...deps]);
}

// usePoll returns the last value of load(signal), and its error if the last call failed.
export function usePoll(load, everyMs, deps = []) {
  const [state, setState] = useState({});
  useTask(async (signal) => {
    while (!signal.aborted) {
      const result = await load(signal).then((value) => ({ value }), (error) => ({ error }));
      if (signal.aborted) return;
      setState((old) => ({ value: old.value, ...result }));
      await sleep(everyMs);
    }
  }, [everyMs, ...deps]);
  return state;
}

// The route lives in the fragment, which a browser never sends to a server.
export const parseRoute = (hash) => Object.fromEntries(new URLSearchParams(hash.slice(1)));
export const useRoute = () => parseRoute(useEvent(window, "hashchange", () => location.hash));
export const link = (route) => "#" + new URLSearchParams(Object.entries(route).filter(([, value]) => value));
export const go = (route) => location.assign(link(route));

// takeFromRoute returns one parameter, and leaves no trace of it in the address or the Back button.
export function takeFromRoute(name) {
  const { [name]: value, ...rest } = parseRoute(location.hash);
  if (value !== undefined) history.replaceState(null, "", link(rest));
  return value;
}

// The first click of a double click may bring another button under the pointer, so the second presses none.
addEventListener("click", (event) => {
  if (event.detail < 2 || !event.target.closest("button")) return;
  event.preventDefault();
  event.stopPropagation();
}, { capture: true });

export const Problem = ({ error }) => error && html`<p class="notice critical" role="alert">${error.message}</p>`;

// Saved shows when an edit was made. An edge's may have reached a depot much later.
export const Saved = ({ source: { time, saved_at: saved }, ...rest }) =>
  html`<time ...${rest} datetime=${saved ?? time} title=${saved && `By the edge's clock. It reached a depot at ${moment(time)}.`}>${moment(saved ?? time)}</time>`;

export const Figure = ({ name, value, note }) => html`<div class="card"><dt>${name}</dt><dd class="value">${value}</dd><dd class="quiet">${note}</dd></div>`;

// submitted makes a form's handler, which is given the form's fields.
export const submitted = (handle) => (event) => {
  event.preventDefault();
  handle(Object.fromEntries(new FormData(event.currentTarget)));
};

// saveOnEnter makes Enter in a text box press its form's main button, as in a one-line box.
// It handles keypress, which an input method does not send when Enter only confirms a word.
// Shift+Enter starts a new line, and so does Enter in a text that has several lines already.
export function saveOnEnter(event) {
  const box = event.currentTarget;
  if (event.key !== "Enter" || event.shiftKey || box.value.includes("\n")) return;
  event.preventDefault();
  const save = box.form.querySelector("button.primary");
  if (save.disabled) box.form.querySelector(".warning[role=status]")?.scrollIntoView({ block: "nearest" });
  else save.click();
}
