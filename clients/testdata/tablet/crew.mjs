// A crew that saves as fast as it can, and tells the test of each save before and after it. See tablet_faults_test.go.

const tell = (event) => fetch("/told", { method: "POST", body: JSON.stringify(event) });

/** One batch adds to two counters, raises a maximum, replaces a field and leaves a value under a key of its own. */
async function save(crew, job) {
  const { context } = await tablet.getDoc(P + crew);
  await tablet.batch([
    { op: "patch", key: `${P}total`, patch: { [crew]: inc(1), all: inc(1), highest: max(job) } },
    { op: "patch", key: P + crew, patch: { job, saves: inc(1) }, context },
    { op: "put", key: `${P}job/${crew}/${job}`, value: "done" },
  ]);
}

export async function work(crew, first) {
  try {
    for (let job = first; !globalThis.stopped; job++) {
      await tell({ crew, job });
      await save(crew, job);
      const [total, own] = (await tablet.read({ docs: [`${P}total`, P + crew] })).docs;
      same([own.doc, own.conflicts, total.conflicts], [{ job, saves: total.doc[crew] }, [], []]);
      await tell({ crew, job, total: total.doc });
    }
  } catch (error) {
    await tell({ crew, error: String(error) });
  }
}
