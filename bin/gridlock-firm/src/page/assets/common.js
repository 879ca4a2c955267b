// What the parts of the page share. Text from files reaches the page only as text nodes, never as HTML.

import { dropped } from "./drops.js";
import { untilReleased } from "./pointer.js";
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
export const bad = (text) => el("p", { className: "bad" }, text);
/** What there is to say of one file, under its name. */
export const verdict = (name, ...children) => el("div", { className: "verdict" }, el("h3", {}, name), children);
export const plural = (count, noun) => `${count.toLocaleString("en")} ${noun}${count === 1 ? "" : "s"}`;

/** Calls the program behind the page. A `body` is a file, or else is sent as JSON. */
export function call(method, path, body, name = "") {
  return ask(method, path, name, body === undefined || body instanceof Blob ? body : JSON.stringify(body)).finally(untilReleased);
}

const underWay = [];

/** Says what is being done until `work` has ended. */
export async function busy(text, work) {
  const show = () => (fill($("busy"), underWay.at(-1), el("progress", { ariaLabel: "Working" })).hidden = underWay.length === 0);
  underWay.push(text);
  show();
  try {
    return await work;
  } finally {
    underWay.splice(underWay.indexOf(text), 1);
    show();
  }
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

/** Says what a drop does from now on. `action` gets the files, each with its path, and the names of the folders. */
export function onDrop(action) {
  document.ondragover = (event) => {
    event.preventDefault();
    document.body.classList.add("dragging");
  };
  document.ondragleave = () => document.body.classList.remove("dragging");
  document.ondrop = guarded(async (event) => {
    event.preventDefault();
    document.body.classList.remove("dragging");
    const { files, folders } = await dropped(event.dataTransfer);
    await action(files, folders);
  });
}

/** The files that were chosen in a field, each with its name. The field is emptied, so that they can be chosen again. */
export function takeChosen(field) {
  const files = [...field.files].map((file) => [file.name, file]);
  field.value = "";
  return files;
}

export const isCharter = ([name]) => /^[^/]*\.toml$/i.test(name);

/** Who the firm is. It is filled in once the program has started. */
export const firm = {};
