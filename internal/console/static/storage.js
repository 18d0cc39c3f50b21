// What the tab remembers across a reload. A proxy may serve other consoles and programs
// from this origin, so each name begins with the path of this one.

// root is the depot's address as the browser sees it, with any path that a proxy has put before it.
export const root = new URL("..", import.meta.url);

const nameOf = (name) => `depot:${root.pathname}:${name}`;

export const recall = (name) => sessionStorage.getItem(nameOf(name));
export const forget = (name) => sessionStorage.removeItem(nameOf(name));

// remember reports whether the browser had room for text. If it had none, the old text is gone too.
export function remember(name, text) {
  try {
    sessionStorage.setItem(nameOf(name), text);
    return true;
  } catch {
    forget(name);
    return false;
  }
}
