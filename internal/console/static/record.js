// One value or document. A write always carries the context of what is on the screen,
// so it can never replace a value that its user was not shown.
import { html, link, Problem, useEffect, useLayoutEffect, usePoll, useRef, useState } from "./ui.js";
import { count, excerpt, moment } from "./format.js";
import { Conflict } from "./conflict.js";
import { Document } from "./document.js";
import { isConflicted } from "./listing.js";
import { Editor, useDraft } from "./editor.js";

// Reading one key again is cheaper for the node than a watch, which follows its whole log.
const rereadEveryMs = 2000;

// state is the same for two reads that show the same. Their contexts may differ even so.
const state = (item) => item.siblings?.map((s) => s.dot).join(" ") ?? JSON.stringify([item.doc, item.conflicts, item.sources]);

export function Record({ api, route, docs, onRead, onWritten }) {
  const [writes, setWrites] = useState(0);
  const { value: read, error } = usePoll(async (signal) => ({ item: await (docs ? api.getDocument(route.key, signal) : api.get(route.key, signal)), writes }), rereadEveryMs, [writes]);
  useEffect(() => onRead(read?.item), [read]);
  const [outcome, setOutcome] = useState({});
  useEffect(() => void (error?.code === "session_lost" && outcome.done && setOutcome({})), [error]);
  // held is the read that the user is working from. Until they start, the screen follows the replica.
  const [held, setHeld] = useState(null);
  const shown = held?.writes === read?.writes ? held ?? read : read, item = shown?.item;
  const hold = () => setHeld(shown);
  useEffect(() => void (item && isConflicted(item) && hold()), [shown]);

  // A save takes away the control that had the focus, so the title gets it, unless the user has moved on.
  // An ordinary effect would run after the paint, when they may have.
  const title = useRef();
  useLayoutEffect(() => {
    if (writes === 0 || document.activeElement.matches("body, .record fieldset *")) title.current.focus({ preventScroll: writes > 0 });
  }, [writes]);

  // While a write is in doubt the form is locked: another, with the same increments in it, would count them twice.
  const send = async (attempt, value) => {
    hold();
    setOutcome({ busy: true });
    try {
      await attempt.send();
    } catch (error) {
      return setOutcome({ error, doubt: attempt.inDoubt && { attempt, value } });
    }
    setOutcome({ done: value ? "Saved on this depot's disk." : "Deleted." });
    setWrites(writes + 1);
    onWritten(item, value);
  };
  const write = (value) => send(api.newWrite(item, value), value);
  const startAfresh = () => {
    if (outcome.doubt) outcome.doubt.attempt.settle();
    setOutcome({});
    setWrites(writes + 1);
  };
  const { doubt } = outcome;
  const edit = () => {
    hold();
    if (outcome.done) setOutcome({});
  };
  const exists = docs ? item?.doc : item?.siblings.length > 0;
  return html`
    <header>
      <h2 tabindex="-1" ref=${title}><${Path} route=${route} /></h2>
      <a href=${link({ ...route, key: "" })}>Close</a>
    </header>
    <${Problem} error=${outcome.error ?? error} />
    <div role="status">
      ${outcome.done && html`<p class="notice good">${outcome.done}</p>`}
      ${doubt && html`<p class="notice warning bar">
        <span>This may have been ${doubt.value ? "saved" : "deleted"}. ${doubt.attempt.forgotten ? "Load the record to see." : "Sending it again cannot make it twice."}</span>
        ${!doubt.attempt.forgotten && html`<button onClick=${() => send(doubt.attempt, doubt.value)}>${doubt.value ? "Save" : "Delete"} again</button>`}
        <button onClick=${startAfresh}>Load the latest</button>
      </p>`}
      ${!doubt && outcome.error?.code === "context_required" && html`<p class="bar"><button onClick=${startAfresh}>Read it again</button></p>`}
      ${item && state(item) !== state(read.item) && html`<p class="notice warning bar">
        <span>This record has changed since you opened it. If you save now, ${docs ? "only the fields that you changed are written, and a newer value of one stays beside yours." : "any newer value stays beside yours, as a sibling."}</span>
        ${!doubt && html`<button onClick=${() => setHeld(null)}>Load the latest</button>`}
      </p>`}
    </div>
    ${item && html`<fieldset key=${state(item) + shown.writes} disabled=${outcome.busy || Boolean(doubt) || shown.writes !== writes} onInput=${edit}>
      <${docs ? Document : isConflicted(item) ? Conflict : Single} item=${item} siblings=${item.siblings} write=${write} onEdit=${edit}>
        ${exists && html`<${Delete} siblings=${item.siblings?.length} onAsk=${hold} onDelete=${() => write(null)} />`}
      <//>
    </fieldset>`}`;
}

// Path is the key, with each leading part a link to the records under it.
function Path({ route }) {
  const parts = route.key.split(/(?<=\/)/);
  return parts.map((part, i) => i === parts.length - 1
    ? part
    : html`<a href=${link({ ...route, after: "", afterDocument: "", prefix: parts.slice(0, i + 1).join("") })}>${part}</a>`);
}

function Single({ siblings: [sibling], write, children }) {
  const draft = useDraft(sibling?.value ?? "");
  const binary = sibling && sibling.value === undefined;
  return html`
    <p class="quiet">${sibling ? html`Saved at <b>${sibling.member}</b>${sibling.author && ` by ${sibling.author}`}, ${moment(sibling.time)}` : "This key has no value. Saving makes the record."}</p>
    ${binary && html`<p class="notice info">The value is not text ${excerpt(sibling)}. Saving here replaces it.</p>`}
    <${Editor} label="Value" draft=${draft} action="Save" ready=${draft.edited || !sibling} write=${write}>${children}<//>`;
}

function Delete({ siblings, onAsk, onDelete }) {
  const [asked, setAsked] = useState(false);
  const toggle = () => {
    onAsk();
    setAsked(!asked);
  };
  return html`<span class="bar end">
    <button type="button" onClick=${toggle}>${asked ? "Cancel" : "Delete…"}</button>
    ${asked && html`<button type="button" class="danger" onClick=${onDelete}>Delete ${siblings > 1 ? `all ${count(siblings, "sibling")}` : "this record"}</button>`}
  </span>`;
}
