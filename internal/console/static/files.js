// Files: a list of their keys, beside the one that is open or the form that saves a new one.
import { bytes, count } from "./format.js";
import { go, html, link, Problem, Saved, submitted, useEffect, usePoll, useRef, useState } from "./ui.js";
import { upload } from "./upload.js";

const pageItems = 50;
const relistEveryMs = 6000;

// These are drawn as pixels on a canvas, so that nothing in a file is ever part of the page. SVG can hold scripts.
const pictureTypes = ["image/png", "image/jpeg", "image/gif", "image/webp", "image/avif", "image/bmp"];
// A picture that is larger, or is not at this depot, is fetched only when the user asks.
const shownUnaskedBytesMax = 16 << 20;
const pictureBytesMax = 64 << 20;
const canvasPixelsMax = 2048;

const pathOf = (key, parameters) => `v1/files/?${new URLSearchParams({ key, ...parameters })}`;

export function Files({ api, route, onWritten }) {
  const { view, prefix = "", after = "", key, conflicts } = route;
  const [writes, setWrites] = useState(0);
  const query = new URLSearchParams({ prefix, after, conflicts: Boolean(conflicts), limit: pageItems, contexts: false });
  const { value: page, error } = usePoll((signal) => api.call(`v1/files?${query}`, { signal }), relistEveryMs, [
    String(query),
    writes,
  ]);
  const written = () => {
    setWrites((n) => n + 1);
    onWritten();
  };
  return html`<div class="records">
    <section class="card" aria-label="Keys">
      <form class="bar" role="search" onSubmit=${submitted(({ prefix }) => go({ view, prefix, key }))}>
        <input key=${prefix} name="prefix" aria-label="Prefix" defaultValue=${prefix} placeholder="Prefix, such as wagon/7/"
          spellcheck=${false} autocomplete="off" autocapitalize="off" />
        <button>List</button>
      </form>
      ${conflicts && html`<p class="quiet">Only conflicts. <a href=${link({ view, prefix, key })}>List all</a></p>`}
      <${Problem} error=${error} />
      <ul class="keys">${page?.items.map((item) => html`<${Entry} key=${item.key} item=${item} route=${route} />`)}</ul>
      <footer class="bar">
        <span class="quiet" role="status">${page?.items.length === 0 && !page.next && "No files."}</span>
        ${after && html`<a href=${link({ ...route, after: "" })}>First page</a>`}
        ${page?.next && html`<a href=${link({ ...route, after: page.next })}>Next page</a>`}
        ${key && html`<a href=${link({ ...route, key: "" })}>Save a new file</a>`}
      </footer>
    </section>
    <section class="card record file" aria-label="File">
      ${
        key
          ? html`<${File} key=${key} api=${api} fileKey=${key} writes=${writes} onWritten=${written} />`
          : html`<${NewFile} api=${api} route=${route} onWritten=${written} />`
      }
    </section>
  </div>`;
}

const Entry = ({ item: { key, siblings }, route }) => html`<li>
  <a href=${link({ ...route, key })} aria-current=${key === route.key ? "true" : null}>
    <b>${key}</b>
    ${
      siblings.length > 1
        ? html`<span class="badge">${siblings.length} siblings</span>`
        : html`<span class="quiet">${siblings[0].member}</span>`
    }
    <code class="quiet">${siblings.map((file) => `${bytes(file.size)} ${file.type}`).join(", or ")}</code>
  </a>
</li>`;

// FileConflicts points from the list of conflicts to those of files, which the depot's count includes.
export function FileConflicts({ api, status }) {
  const ask = (signal) => api.call("v1/files?conflicts=true&limit=1&keys_only=true", { signal });
  const { value } = usePoll(async (signal) => status.conflicts > 0 && ask(signal), 5 * relistEveryMs, [status.conflicts]);
  return (
    value?.items?.length > 0 &&
    html`<p class="notice warning">
      Some files were saved at two depots at once. <a href=${link({ view: "files", conflicts: true })}>List them</a>
    </p>`
  );
}

// useWrite returns a function that makes a write, and how that stands. A write in doubt can be sent again as it was.
function useWrite(api, onMade) {
  const [state, setState] = useState({});
  const leaving = useRef(new AbortController());
  useEffect(() => () => leaving.current.abort(), []);
  const send = async (write) => {
    setState({ busy: true });
    try {
      await write.send();
      setState({});
      onMade(write.key);
    } catch (error) {
      setState({ error, again: write.inDoubt && (() => send(write)) });
    }
  };
  // With a file, that is uploaded first, and the op saves it.
  const make = async (op, file) => {
    try {
      const progress = (sent) => setState({ busy: true, sent, size: file.size });
      const uploaded = file && { upload: await upload(api, op.key, file, progress, leaving.current.signal) };
      await send(api.writeOf({ ...op, ...uploaded, type: file?.type }));
    } catch (error) {
      setState({ error });
    }
  };
  return [make, state];
}

const Standing = ({ state: { size, sent, error, again } }) => html`
  ${
    size > 0 &&
    html`<p class="bar" role="status">
      <progress aria-label="Uploading" value=${sent} max=${size}></progress> ${bytes(sent)} of ${bytes(size)}
    </p>`
  }
  <${Problem} error=${error} />
  ${
    again &&
    html`<p class="notice warning bar">
      <span>The change may have been made. It is safe to send it again.</span>
      <button type="button" onClick=${again}>Send again</button>
    </p>`
  }`;

function NewFile({ api, route, onWritten }) {
  const [key, setKey] = useState({ typed: false, text: "" });
  const [make, state] = useWrite(api, (key) => {
    onWritten();
    go({ ...route, key });
  });
  const suggest = ({ target: { files } }) => {
    if (!key.typed && files[0]) setKey({ typed: false, text: (route.prefix ?? "") + files[0].name });
  };
  const save = ({ file, key }) => make({ op: "put_file", key, if_none_match: "*" }, file);
  const taken = state.error?.code === "precondition_failed";
  return html`<form class="empty" onSubmit=${submitted(save)}>
    <h2>Save a file</h2>
    <p class="quiet">Put it under its record's key, as in wagon/7/axle.jpg. It is saved at this depot, link or no link.</p>
    <input type="file" name="file" aria-label="File" required onChange=${suggest} />
    <div class="bar">
      <input name="key" aria-label="Key" placeholder="Key" required spellcheck=${false} autocomplete="off"
        value=${key.text} onInput=${(e) => setKey({ typed: e.target.value !== "", text: e.target.value })} />
      <button class="primary" disabled=${state.busy}>Save</button>
    </div>
    <${Standing} state=${taken ? { error: { message: "That key has a file already. Open it to replace it." } } : state} />
  </form>`;
}

function File({ api, fileKey: key, writes, onWritten }) {
  const read = (signal) => api.call(pathOf(key, { meta: true }), { signal });
  const { value: item, error } = usePoll(read, relistEveryMs, [writes]);
  const [make, state] = useWrite(api, onWritten);
  const siblings = item?.key === key ? item.siblings : [];
  const replace = ({ file }) => make({ op: "put_file", key, context: item.context }, file);
  return html`
    <header><h2>${key}</h2></header>
    <${Problem} error=${error} />
    ${item && siblings.length === 0 && html`<p class="quiet">This key has no file.</p>`}
    ${
      siblings.length > 1 &&
      html`<p class="notice warning">${count(siblings.length, "file")} were saved here at once. Delete those that are not wanted.</p>`
    }
    ${siblings.map((file) => {
      const remove = file.context && (() => make({ op: "delete_file", key, context: file.context }));
      return html`<${Sibling} key=${file.id} api=${api} fileKey=${key} file=${file} onDelete=${remove} />`;
    })}
    ${
      item &&
      siblings.length <= 1 &&
      html`<form class="bar" key=${writes} onSubmit=${submitted(replace)}>
        <input type="file" name="file" aria-label="Another file" required />
        <button disabled=${state.busy}>${siblings.length === 0 ? "Save" : "Replace"}</button>
      </form>`
    }
    <${Standing} state=${state} />`;
}

// fetchBytes returns a file with no type of its own, so that no browser would show it as a page.
async function fetchBytes(api, key, file) {
  const fetched = await (await api.stream(pathOf(key, { id: file.id }))).blob().catch(() => null);
  if (fetched?.size !== file.size) throw new Error("The file broke off on its way from the depot. Try again.");
  return fetched.slice(0, fetched.size, "application/octet-stream");
}

function Sibling({ api, fileKey: key, file, onDelete }) {
  const [{ busy, error, shown }, setState] = useState({});
  const [doomed, setDoomed] = useState(false);
  const canvas = useRef();
  const withBytes = (use) => async () => {
    setState({ shown, busy: true });
    try {
      setState({ shown, ...(await use(await fetchBytes(api, key, file))) });
    } catch (error) {
      setState({ shown, error });
    }
  };
  const show = withBytes(async (blob) => {
    const picture = await createImageBitmap(blob).catch(() => {
      throw new Error("This file is not a picture that the browser can draw.");
    });
    const scale = Math.min(canvasPixelsMax / Math.max(picture.width, picture.height), 1);
    const [width, height] = [Math.ceil(picture.width * scale), Math.ceil(picture.height * scale)];
    if (canvas.current) Object.assign(canvas.current, { width, height }).getContext("2d").drawImage(picture, 0, 0, width, height);
    picture.close();
    return { shown: true };
  });
  const download = withBytes((blob) => {
    const href = URL.createObjectURL(blob);
    Object.assign(document.createElement("a"), { href, download: key.split("/").pop() || "file" }).click();
    setTimeout(() => URL.revokeObjectURL(href), 60_000);
  });
  const isPicture = pictureTypes.includes(file.type.split(";")[0].toLowerCase()) && file.size <= pictureBytesMax;
  useEffect(() => void (isPicture && file.here && file.size <= shownUnaskedBytesMax && show()), []);
  return html`<article>
    <canvas ref=${canvas} role="img" aria-label=${key} hidden=${!shown}></canvas>
    <p>
      ${bytes(file.size)}, <code>${file.type}</code>
      <span class="source quiet">
        Saved at ${file.member}${file.author && ` by ${file.author}`}, <${Saved} source=${file} />.
        ${!file.here && !shown && " Its bytes are at other depots."}
      </span>
    </p>
    <${Problem} error=${error} />
    <p class="bar">
      ${isPicture && !shown && html`<button disabled=${busy} onClick=${show}>Show</button>`}
      <button disabled=${busy} onClick=${download}>Download</button>
      ${onDelete && html`<button onClick=${() => setDoomed(!doomed)}>${doomed ? "Cancel" : "Delete…"}</button>`}
      ${doomed && html`<button class="danger" onClick=${onDelete}>Delete at every depot</button>`}
      ${busy && html`<span class="quiet" role="status">Fetching…</span>`}
    </p>
  </article>`;
}
