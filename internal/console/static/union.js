// The documents that any of several queries finds, each once. A query here is a function that answers one page.

// As many keys as a page can have.
const keysPerPage = 1000;

// askAny returns one page of the union. Its `next` is for the `after` of the next.
export function askAny(queries, options) {
  if (queries.length === 1) return queries[0](options);
  return options.count ? countAny(queries, options) : listAny(queries, options);
}

// listAny goes through the queries in turn, and leaves out the keys that it has given.
async function listAny(queries, { after: { at = 0, after, given = new Set() } = {}, limit, ...options }) {
  const items = [];
  let index;
  do {
    const page = await queries[at]({ ...options, after, limit: limit - items.length });
    items.push(...page.items.filter(({ key }) => !given.has(key)));
    given = new Set([...given, ...page.items.map(({ key }) => key)]); // a copy, since a page may be asked for again
    [after, index] = [page.next, page.index];
    if (!after) at++;
  } while (!after && at < queries.length && items.length < limit);
  return { items, index, next: at < queries.length ? { at, after, given } : undefined };
}

// countAny has the depot count, as long as only one query finds anything. Two may find the same document, so it then counts keys.
async function countAny(queries, { after: { at = 0, after, finder, total = 0, keys } = {}, ...options }) {
  const told = total;
  while (!keys) {
    const { count, next, index } = await queries[at]({ ...options, after });
    if (count > 0) finder ??= at;
    if (count > 0 && finder !== at) break;
    [after, total] = [next, total + count];
    if (after) return { count: total - told, index, next: { at, after, finder, total } };
    if (++at === queries.length) return { count: total - told, index };
  }
  const page = await listAny(queries, { scan: options.scan, fields: [], limit: keysPerPage, after: keys?.after });
  keys = { after: page.next, listed: (keys?.listed ?? 0) + page.items.length };
  total = page.next ? Math.max(total, keys.listed) : keys.listed;
  return { count: total - told, index: page.index, next: page.next && { total, keys } };
}
