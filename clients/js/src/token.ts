// The bearer token, which an application may renew while it runs.

/** A token, or a function that is asked for one before each request. That should keep its token, and renew it shortly before it expires. */
export type Token = string | (() => string | Promise<string>);

/** Returns the token to send now. The application's function may never return, as when it waits for a sign-on. */
export async function currentToken(token: Token, signal: AbortSignal): Promise<string> {
  signal.throwIfAborted();
  if (typeof token === "string") return token;
  return new Promise((resolve, reject) => {
    const abort = () => reject(signal.reason);
    signal.addEventListener("abort", abort);
    Promise.resolve()
      .then(token)
      .then(resolve, reject)
      .finally(() => signal.removeEventListener("abort", abort));
  });
}
