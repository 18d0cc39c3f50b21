// Sends a file to the depot in pieces, and goes on from where a connection broke.
import { sleep } from "./ui.js";

const pieceBytes = 2 << 20;
// The depot keeps whatever part of a piece arrives, so only tries that bring nothing count.
const fruitlessTriesMax = 5;
const retryMs = 1000;

// upload returns the name under which a put_file op finds the bytes.
export async function upload(api, key, file, onProgress, signal) {
  const name = crypto.getRandomValues(new Uint32Array(4)).join("-");
  const path = `v1/uploads/${name}`;
  let [sent, fruitless] = [0, 0];
  for (onProgress(0); ; onProgress(sent)) {
    const body = file.slice(sent, sent + pieceBytes);
    const headers = file.size > 0 ? { "Content-Range": `bytes ${sent}-${sent + body.size - 1}/${file.size}` } : {};
    try {
      const answer = await api.call(`${path}?${new URLSearchParams({ for: key })}`, { method: "PUT", body, headers, signal });
      [sent, fruitless] = [answer.received, 0];
      if (sent === file.size) return name;
    } catch (error) {
      if (signal.aborted || error.status < 500 || ++fruitless === fruitlessTriesMax) {
        api.stream(path, { method: "DELETE" }).catch(() => {}); // or it goes after a week
        throw error;
      }
      await sleep(retryMs);
      const { received = 0 } = await api.call(path, { signal }).catch(() => ({}));
      if (received > sent) [sent, fruitless] = [Math.min(received, file.size - 1), 0];
    }
  }
}
