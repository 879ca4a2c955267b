// What the parts of the page share. Text from files reaches the page only as text nodes, never as HTML.

export const $ = (id) => document.getElementById(id);

/** Makes an element. Children may be nested arrays; `null` and `false` are skipped. */
export function el(tag, properties = {}, ...children) {
  return fill(Object.assign(document.createElement(tag), properties), ...children);
}

/** Replaces an element's children. */
export function fill(element, ...children) {
  element.replaceChildren(...children.flat(Infinity).filter((child) => child != null && child !== false));
  return element;
}

export const quiet = (...children) => el("p", { className: "quiet" }, children);
export const link = (text, onclick) => el("button", { type: "button", className: "link", onclick }, text);
export const option = (value, text, selected = false) => el("option", { value, selected }, text);
export const plural = (count, noun) => `${count.toLocaleString("en")} ${noun}${count === 1 ? "" : "s"}`;

/** Calls the program on this computer. The page's own address holds the token, so paths are relative. */
export async function call(method, path, body) {
  const isJson = body !== undefined && !(body instanceof Blob);
  const request = isJson ? { body: JSON.stringify(body), headers: { "Content-Type": "application/json" } } : { body };
  const response = await fetch(`api/${path}`, { method, ...request }).catch(() => {
    throw new Error("This page has lost its program. Run the “ui” command again, and open the new link.");
  });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

/** Wraps an event handler so that its failure is shown. */
export function guarded(action, alert = $("alert")) {
  return async (event) => {
    if (event?.type === "submit") event.preventDefault();
    alert.hidden = true;
    try {
      await action(event);
    } catch (error) {
      fill(alert, error.message).hidden = false;
    }
  };
}

export const firm = await call("GET", "firm");
