// What the parts of the page share. Text from files reaches the page only as text nodes, never as HTML.

import { ask } from "./program.js";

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
export const genuine = (notice) => [el("p", { className: "good" }, el("strong", {}, "This notice is genuine.")), el("pre", {}, notice)];
export const plural = (count, noun) => `${count.toLocaleString("en")} ${noun}${count === 1 ? "" : "s"}`;

/** Calls the program behind the page. A `body` is a file, or else is sent as JSON. */
export function call(method, path, body, name = "") {
  return ask(method, path, name, body === undefined || body instanceof Blob ? body : JSON.stringify(body));
}

/** Hands the user a file. */
export function save(name, type, text) {
  el("a", { href: URL.createObjectURL(new Blob([text], { type })), download: name }).click();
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

/** Who the firm is. It is filled in once the program has started. */
export const firm = {};
