// Times a tablet's calls, and checks each answer. See tablet_timing_test.go.

/** Returns the median and the 99th percentile of so many calls, in milliseconds. */
async function each(calls, call) {
  const times = [];
  for (let i = 0; i < calls; i++) times.push(await once(() => call(i)));
  times.sort((a, b) => a - b);
  return `${times[calls / 2]} / ${times[calls * 0.99]}`;
}

export async function once(call) {
  const began = performance.now();
  await call();
  return Math.round(10 * (performance.now() - began)) / 10;
}

export async function offline(documents) {
  const key = (n) => `${P}part/${String(n).padStart(6, "0")}`;
  const uneven = () => Math.floor(documents * Math.random() ** 3);
  const hundred = () => Array.from({ length: 100 }, uneven);
  return {
    read: await each(1000, async () => {
      const n = uneven();
      same((await tablet.getDoc(key(n))).doc.serial, n);
    }),
    "read of 100": await each(100, async () => {
      const serials = hundred();
      const { docs } = await tablet.read({ docs: serials.map(key) });
      same(
        docs.map(({ doc }) => doc.serial),
        serials,
      );
    }),
    scan: await once(async () => {
      let n = 0;
      for await (const { doc } of tablet.scanDocs()) n += doc.serial === n ? 1 : 0;
      same(n, documents);
    }),
    patch: await each(1000, (i) => tablet.patch(key(uneven()), { km: max(i), checks: inc(1) })),
    update: await each(1000, (i) => tablet.update(key(uneven()), (part) => Object.assign(part, { status: `s${i}` }))),
    "patch of one key": await each(1000, (i) => tablet.patch(`${P}hot`, { n: inc(1), last: max(i), first: min(i) })),
  };
}
