// What only `depot demo` has: a switch for each depot's link, and a guided tour.
import { go, html, link, Problem, sleep, takeFromRoute, useEffect, useRef, useState, useTask } from "./ui.js";
import { recall, remember } from "./storage.js";
import { editsOf, Outcome, tourKey, useOutcome } from "./tour.js";

const [cutLink, editNear, editFar, healLink, outcome] = [0, 1, 2, 3, 4];
const start = { step: cutLink, edits: [] };
const depotsEveryMs = 2000;

function readProgress(text) {
  try {
    return { ...start, ...JSON.parse(text) };
  } catch {
    return start;
  }
}

// withEdits adds edits to others. An increment is kept beside the earlier ones, and any other edit replaces its depot's.
function withEdits(edits, more) {
  const all = [...edits, ...more].sort((a, b) => a.at - b.at);
  const replaces = (edit, i, old, j) =>
    edit.depot === old.depot && edit.path === old.path && (edit.at === old.at ? i > j : edit.at > old.at && edit.amount === undefined);
  return all.filter((old, j) => !all.some((edit, i) => replaces(edit, i, old, j)));
}

// resumed joins the progress that a link has brought to what this page remembers.
// The link may be from a page that the user went back to, which lacks the edits that were made here since.
function resumed(brought, remembered) {
  if (!brought) return remembered;
  if (!brought.began || brought.began !== remembered.began) return brought;
  return { ...brought, step: Math.max(brought.step, remembered.step), edits: withEdits(remembered.edits, brought.edits) };
}

// useDemo returns null on a real node, which has no /demo/depots.
export function useDemo(api, here) {
  const [{ depots, edge }, setSites] = useState({});
  const [error, setError] = useState(null);
  // The tour's place, and the last edit that the user made to each field at each depot.
  const [progress, setProgress] = useState(() => {
    const brought = takeFromRoute("tour");
    return resumed(brought && readProgress(brought), readProgress(recall("tour")));
  });
  useEffect(() => void (depots && remember("tour", JSON.stringify(progress))), [progress, !depots]);
  const absent = useRef(false);
  useTask(async (signal) => {
    // Each depot's page remembers its own place in the tour, which is out of date if the link was healed at another.
    const resume = (sites) => {
      setSites(sites);
      if (!sites.depots[1].cut) setProgress((now) => (now.step < healLink ? start : now));
    };
    for (let take = resume; !signal.aborted && !absent.current; take = setSites) {
      await api.call("demo/depots", { signal }).then(take, (error) => (absent.current = error.status === 404));
      await sleep(depotsEveryMs);
    }
  }, []);
  if (!depots || !here) return null;

  const [near, far] = depots;
  const pass = (done) => setProgress((now) => (now.step === done ? { ...now, step: done + 1 } : now));
  const setCut = async (depot, cut) => {
    try {
      setSites(await api.call(`demo/depots/${depot.name}/${cut ? "cut" : "heal"}`, { method: "POST" }));
    } catch (error) {
      return setError(error);
    }
    setError(null);
    if (depot === far && cut) setProgress((now) => (now.step === cutLink ? { ...start, step: editNear, began: Date.now() } : now));
    // Healing too early lets one edit see the other, so the tour begins again.
    if (depot === far && !cut) setProgress((now) => (now.step < healLink ? start : { ...now, step: outcome }));
  };
  // Each depot is another origin, so the token and the tour's place go along in the fragment.
  const visit = (depot, route) => (depot.name === here ? go(route) : location.assign(`${depot.url}/${link({ ...route, tour: JSON.stringify(progress), token: api.token })}`));
  // The edge takes only its own tokens, and has no switches, so it gets a tab of its own.
  const visitEdge = () => api.call("demo/edge/token", { method: "POST" }).then(({ token }) => window.open(`${edge.url}/${link({ token })}`), setError);
  const noteWrite = (item, value) => {
    if (item.key !== tourKey || !value?.changes || progress.step === cutLink || progress.step === outcome) return;
    const made = editsOf(here, item, value.changes);
    setProgress((now) => ({ ...now, edits: withEdits(now.edits, made) }));
    pass(here === far.name ? editFar : editNear);
  };
  return { ...progress, depots, edge, visitEdge, near, far, here, error, restart: () => setProgress(start), setCut, visit, noteWrite };
}

export function Demo({ api, demo, route }) {
  const { depots, edge, visitEdge, here, error, step, edits, setCut, visit } = demo;
  const result = useOutcome(api, edits, step === outcome);
  const steps = tour(demo, route, result), { text, action, run } = steps[step] ?? steps[cutLink];
  return html`<section class="card demo" aria-label="Demo">
    <div class="bar tour">
      <span class="badge">${result.ended ? "Demo, finished" : `Demo, step ${step + 1} of ${steps.length}`}</span>
      <span role="status">${text}</span>
      ${action && html`<button class="primary" onClick=${run}>${action}</button>`}
    </div>
    ${step === outcome && html`<${Outcome} ...${result} />`}
    <ul class="depots">${[...depots, edge].map((depot) => html`<li key=${depot.name} class=${depot.cut ? "cut" : ""}>
      <button class="plain" aria-current=${depot.name === here ? "true" : null} aria-label="Go to ${depot.name}" onClick=${() => (depot === edge ? visitEdge() : visit(depot, route))}>${depot.name}${depot === edge && " (edge)"}</button>
      <button class="plain" aria-label="${depot.cut ? "Heal" : "Cut"} ${depot.name}" onClick=${() => setCut(depot, !depot.cut)}>${depot.cut ? "link cut: heal" : "cut link"}</button>
    </li>`)}</ul>
    <${Problem} error=${error} />
  </section>`;
}

function tour({ near, far, here, setCut, restart, visit }, route, result) {
  const record = { view: "documents", key: tourKey };
  const elsewhere = !(route.view === record.view || route.docs) || route.key !== tourKey;
  const offersRecord = elsewhere && !result.ended;
  const open = (depot) => (depot.name !== here || elsewhere) && `Open ${tourKey} at ${depot.name}`;
  return [
    { text: `See two crews edit one wagon at once, in a minute. First, cut ${far.name} off from the others.`,
      action: `Cut ${far.name}'s link`, run: () => setCut(far, true) },
    { text: `At ${near.name}, change the brake pads of ${tourKey} to "replaced", write a note, and add 1 to its inspections. Then save.`,
      action: open(near), run: () => visit(near, record) },
    { text: `${far.name} still takes edits. There, change the status to "stopped", write another note, and add 1 to the inspections. Then save.`,
      action: open(far), run: () => visit(far, record) },
    { text: "Now bring the two sides together.",
      action: `Heal ${far.name}'s link`, run: () => setCut(far, false) },
    { text: lastWords(here, result),
      action: offersRecord ? `Open ${tourKey}` : "Start again", run: offersRecord ? () => go(record) : restart },
  ];
}

function lastWords(here, { ended, contested }) {
  if (ended) return `That is the end of the tour: ${here} has both crews' edits, and no conflict is left in ${tourKey}. The demo is yours to explore.`;
  if (contested) return "The sides have merged. The tour ends when you have chosen a value where the crews disagree, and saved.";
  return `The link is back. The other side's edits take a moment to reach ${here}.`;
}
