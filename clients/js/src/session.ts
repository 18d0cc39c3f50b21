// Sessions, which let a replica notice that it has gone back in time.

/**
 * Returns a list, with commas between, of the latest session of each incarnation.
 *
 * The given session replaces those that were sent, since the replica has checked them. Any other came from an
 * overlapping call. If that is of another incarnation, a restore may have undone either, so both are kept.
 */
export function mergeSessions(held: string, sent: string, given: string): string {
  const kept: string[] = [];
  let latest = given;
  for (const session of held.split(",")) {
    if (!session || sent.split(",").includes(session)) continue;
    const [its, ours] = [moment(session), moment(latest)];
    if (its.incarnation !== ours.incarnation) kept.push(session);
    else if (its.position > ours.position) latest = session;
  }
  return [...kept, latest].join(",");
}

/** Returns the position from which a watch resumes after an event. Its ID has a session, and may end with how many positions of that are still owed. */
export function resumesAt(eventId: string): number {
  const [session, owed = "0"] = eventId.split("~");
  return [...moment(session).position].reduce((sum, byte) => sum * 256 + byte.charCodeAt(0), 0) - Number(owed);
}

/** Returns the big-endian numbers that order a session, as strings of bytes. They are empty if it is malformed. */
function moment(session: string): { position: string; incarnation: string } {
  try {
    const bytes = atob(session.slice(12, 36).replaceAll("-", "+").replaceAll("_", "/"));
    return { position: bytes.slice(0, 8), incarnation: bytes.slice(8, 16) };
  } catch {
    return { position: "", incarnation: "" };
  }
}
