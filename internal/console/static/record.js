// One value or document. A write always carries the context of what is on the screen,
// so it can never replace a value that its user was not shown.
import { html, link, Problem, Saved, useEffect, useLayoutEffect, usePoll, useRef, useState } from "./ui.js";
import { count, excerpt } from "./format.js";
import { Conflict } from "./conflict.js";
import { Document } from "./document.js";
import { draftOf, draftsSurviveReload, setDraft, useDrafts } from "./drafts.js";
import { rebaseDocument } from "./edits.js";
import { isConflicted } from "./listing.js";
import { Editor, rebaseValue, useText } from "./editor.js";
import { Seals, unmarked } from "./seals.js";
import { Timeline } from "./timeline.js";
import { exists, verdict } from "./verdict.js";

// Reading one key again is cheaper for the node than a watch, which follows its whole log.
const rereadEveryMs = 2000;

// state is the same for two reads that show the same. Their contexts may differ even so.
const state = (item) => item.siblings?.map((s) => s.dot).join(" ") ?? JSON.stringify([item.doc, item.conflicts, item.sources]);

export function Record({ api, route, docs, onRead, onWritten }) {
  const { key } = route;
  useDrafts();
  const draft = draftOf(docs, key), { write, reload } = draft ?? {};
  const load = async (signal) => ({ item: await (docs ? api.getDocument(key, signal) : api.get(key, signal)), reload });
  const { value: read, error } = usePoll(load, rereadEveryMs, [reload]);
  useEffect(() => onRead(read?.item), [read]);

  // held is the read that the user is working from, before they have a draft: entering a box is enough, since a newer read
  // builds the form again. Until then, the screen follows the replica.
  const [held, setHeld] = useState(null);
  const mayRead = read || (error && error.status !== 403); // the draft may be from before another token signed in
  const item = mayRead ? draft?.base ?? held ?? read?.item : undefined;
  useLayoutEffect(() => void (item && isConflicted(item) && !item.sealed && setHeld(item)), [item]);

  // A reload ends with the first read that began after it. The draft is then done with, or moves onto that read.
  const [reloaded, setReloaded] = useState({ times: 0 });
  useLayoutEffect(() => {
    if (!reload || read?.reload !== reload) return;
    const rebase = docs ? rebaseDocument : rebaseValue;
    const { form, notes } = draft.form && !reload.made ? rebase(draft.form, draft.base, read.item, Boolean(write)) : {};
    setDraft(docs, key, form && { base: read.item, form });
    setHeld(null);
    setReloaded({ times: reloaded.times + 1, made: reload.made, notes });
  }, [read]);
  const dropRemarks = () => setReloaded(({ times }) => ({ times }));
  // A disk that has gone back may have lost the write, so it is no longer called saved, even if its reload is under way.
  useEffect(() => {
    if (error?.code !== "session_lost") return;
    dropRemarks();
    if (draftOf(docs, key)?.reload?.made) setDraft(docs, key, { base: item, reload: {} });
  }, [error]);

  // A save takes away the control that had the focus, so the title gets it, unless the user has moved on.
  // An ordinary effect would run after the paint, when they may have.
  const title = useRef();
  useLayoutEffect(() => title.current.focus(), []);
  // In one column the record lies under the page's banners, and can be scrolled to the top only once it has its height.
  useLayoutEffect(() => {
    if (item && matchMedia("(max-width: 900px)").matches) title.current.closest(".record").scrollIntoView();
  }, [Boolean(item)]);
  useLayoutEffect(() => {
    if (reload && document.activeElement.matches("body, .record fieldset *")) title.current.focus({ preventScroll: true });
  }, [reload]);

  // send may end after the record has been closed, so all that it learns goes into the draft.
  const send = async (attempt, value) => {
    const work = { base: item, form: draft?.form };
    const conclude = (outcome) => draftOf(docs, key)?.write?.attempt === attempt && setDraft(docs, key, { ...work, ...outcome });
    dropRemarks();
    setDraft(docs, key, { ...work, write: { attempt, value, busy: true } });
    try {
      await attempt.send();
    } catch (error) {
      return conclude(attempt.inDoubt ? { error, write: { attempt, value } } : { error, refused: value ? "saved" : "deleted" });
    }
    conclude({ reload: { made: { value, base: item } } });
    onWritten(item, value);
  };
  const save = (value) => send(api.newWrite(item, value), value);
  const loadLatest = () => {
    write?.attempt?.settle();
    setDraft(docs, key, { base: item, form: draft?.form, write, reload: {} });
  };
  const setForm = (form) => {
    setHeld(item);
    if (reloaded.made) dropRemarks();
    setDraft(docs, key, form && { base: item, form });
  };

  const made = reload?.made ?? reloaded.made, outcome = made && verdict(made, reload ? undefined : read.item);
  const doubt = write && !write.busy && !reload;
  const mayResend = doubt && write.attempt?.client === api && !write.attempt.forgotten;
  const isOvertaken = item && read && !reload && !write?.busy && state(item) !== state(read.item);
  const failure = draft?.refused ? { message: `Not ${draft.refused}. ${draft.error.message}` } : draft?.error;
  return html`
    <header>
      <h2 tabindex="-1" ref=${title}><${Path} route=${route} /></h2>
      <a href=${link({ ...route, key: "" })}>Close</a>
    </header>
    <div class="remarks" role="status">
      <${Problem} error=${failure ?? error} />
      ${key !== key.trim() && html`<p class="notice warning">The key “${key}” begins or ends with a space, so it is not “${key.trim()}”.</p>`}
      ${outcome && html`<p class="notice ${outcome.tone}">${outcome.text}</p>`}
      ${reloaded.notes?.map((note) => html`<p class="notice warning">${note}</p>`)}
      ${doubt && html`<p class="notice warning bar">
        <span>This may have been ${write.value ? "saved" : "deleted"}. ${mayResend ? "Sending it again cannot make it twice." : "Load the record to see."}</span>
        ${mayResend && html`<button onClick=${() => send(write.attempt, write.value)}>${write.value ? "Save" : "Delete"} again</button>`}
        <button onClick=${loadLatest}>Load the latest</button>
      </p>`}
      ${!doubt && draft?.error?.code === "context_required" && html`<p class="bar"><button onClick=${loadLatest}>Read it again</button></p>`}
      ${isOvertaken && html`<p class="notice warning bar">
        <span>${overtaking(read.item)}
          ${draft?.form && " Loading the latest keeps your typing."}</span>
        ${!doubt && html`<button onClick=${loadLatest}>Load the latest</button>`}
      </p>`}
      ${draft && !draftsSurviveReload() && html`<p class="notice warning">The browser has no room to keep this typing through a reload.</p>`}
    </div>
    ${item?.sealed && html`<${Seals} key=${state(item)} api=${api} item=${item} />`}
    ${item && html`<fieldset key=${state(item) + reloaded.times} disabled=${Boolean(write || reload || item.sealed)}
      onfocusin=${(event) => event.target.matches("textarea, input") && setHeld(item)}>
      <${docs ? Document : isConflicted(item) ? Conflict : Single} item=${item.sealed ? unmarked(item) : item} siblings=${item.siblings} form=${draft?.form} setForm=${setForm} write=${save}>
        ${exists(item) && html`<${Delete} siblings=${item.siblings?.length} onAsk=${() => setHeld(item)} onDelete=${() => save(null)} />`}
      <//>
    </fieldset>`}
    ${read && html`<${Timeline} api=${api} name=${key} docs=${docs} state=${state(read.item)} />`}`;
}

// overtaking says what a save would do, now that there is a later read than the one on the screen.
function overtaking(latest) {
  if (!exists(latest)) return "This record has been deleted since you opened it. If you save now, it is made again with only what you changed.";
  if (latest.sealed) return "This document has been sealed since you opened it, so a save would be refused.";
  const changed = "This record has changed since you opened it. If you save now,";
  if (latest.siblings) return `${changed} any newer value stays beside yours, as a sibling.`;
  const counts = latest.sources?.some((source) => source.counter) ? " A newer increment is added to the number that you type." : "";
  return `${changed} only the fields that you changed are written, and a newer value of one stays beside yours.${counts}`;
}

// Path is the key, with each leading part a link to the records under it.
function Path({ route }) {
  const parts = route.key.split(/(?<=\/)/);
  return parts.map((part, i) => i === parts.length - 1
    ? part
    : html`<a href=${link({ ...route, after: "", afterDocument: "", find: "", under: "", where: "", prefix: parts.slice(0, i + 1).join("") })}>${part}</a>`);
}

function Single({ siblings: [sibling], form, setForm, write, children }) {
  const box = useText(sibling?.value ?? "", form?.typed, (typed) => setForm(typed === undefined ? null : { ...form, typed }));
  const binary = sibling && sibling.value === undefined;
  return html`
    <p class="quiet">${sibling ? html`Saved at <b>${sibling.member}</b>${sibling.author && ` by ${sibling.author}`}, <${Saved} source=${sibling} />` : "This key has no value. Saving makes the record."}</p>
    ${binary && html`<p class="notice info">The value is not text ${excerpt(sibling)}. Saving here replaces it.</p>`}
    ${form?.overtaken && sibling && !binary && html`<div class="notice warning overtaken">Saving replaces the latest value:<pre>${excerpt(sibling, Infinity)}</pre></div>`}
    <${Editor} label="Value" box=${box} action="Save" ready=${box.edited || !sibling} write=${write}>${children}<//>`;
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
