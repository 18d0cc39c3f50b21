// Unsaved work, by record. It outlives the record's view, a reload, and the end of a token.
//
// A draft has:
//   - base: the read that it was typed against. A save carries that read's context, however old,
//     so it cannot replace a value that its user was not shown;
//   - form: what was typed and chosen, in a shape that is the form's own;
//   - write: {attempt, value, busy} from the press of Save until its outcome is known. The form is locked
//     meanwhile, since a second write with the same increments would count them twice;
//   - error: why the last attempt failed, with `refused` if it is certain that nothing was written;
//   - reload: set while the record is being read afresh. It has `made` if that follows a write that succeeded.
import { forget, recall, remember } from "./storage.js";
import { useLayoutEffect, useState } from "./ui.js";

const idOf = (docs, key) => `${docs ? "document" : "value"} ${key}`;
const drafts = new Map(JSON.parse(recall("drafts") ?? "[]").map((draft) => [idOf(draft.docs, draft.key), draft]));
const listeners = new Set();
let storing = true;
let remembered = true;

export const draftOf = (docs, key) => drafts.get(idOf(docs, key));
export const unsavedDrafts = () => [...drafts.values()].filter((d) => (d.form || d.write) && !d.reload?.made);
export const draftsSurviveReload = () => remembered;

// setDraft replaces a record's draft, or discards it if draft is null.
export function setDraft(docs, key, draft) {
  if (draft) drafts.set(idOf(docs, key), { ...draft, docs, key });
  else drafts.delete(idOf(docs, key));
  publish();
}

// storeDrafts is turned off while nobody is signed in. The drafts are then in memory alone.
export function storeDrafts(on) {
  storing = on;
  publish();
}

export function discardDrafts() {
  drafts.clear();
  publish();
}

// A write is stored without its attempt. After a reload no clock can vouch that the depot still
// remembers the attempt, so the write stays in doubt and cannot be sent again.
const storable = ({ docs, key, base, form, write }) => ({
  docs,
  key,
  base,
  form,
  write: write && { value: write.value },
});

function publish() {
  const unsaved = storing ? unsavedDrafts() : [];
  if (unsaved.length === 0) forget("drafts");
  remembered = unsaved.length === 0 || remember("drafts", JSON.stringify(unsaved.map(storable)));
  for (const listener of listeners) listener({});
}

// useDrafts renders its component again whenever a draft changes.
export function useDrafts() {
  const [, render] = useState();
  useLayoutEffect(() => {
    listeners.add(render);
    return () => listeners.delete(render);
  }, []);
}

// Closing the tab does lose the drafts, and a page cannot tell that from a reload.
addEventListener("beforeunload", (event) => {
  if (unsavedDrafts().length > 0) event.preventDefault();
});
