// The row under the pointer stays there while the page changes, so that a click does not hit the next one.

/**
 * The list that was pushed down, since the page could be scrolled back no further.
 * @type {HTMLElement | null}
 */
let pushed = null;

/** @type {Promise<unknown>} */
let released = Promise.resolve();

addEventListener("pointerdown", ({ target, button }) => {
  if (button !== 0 || !(target instanceof Element && target.closest("button, a, summary, .check"))) return;
  released = new Promise((resolve) => {
    // The click comes after the first of these.
    for (const type of ["pointerup", "pointercancel", "blur"]) addEventListener(type, () => setTimeout(resolve), { once: true });
  });
}, { capture: true });

/** Waits while a control is held down. If that were moved or drawn anew meanwhile, its click would be lost. */
export const untilReleased = () => released;

/**
 * Runs `change`, and then puts that row back. So it does a button at the side, which the browser lets move with the main column.
 * @template T
 * @param {() => T} change
 */
export function steadily(change) {
  const row = document.querySelector("#saved tr:hover, aside button:hover");
  if (!row) pushed?.style.removeProperty("padding-top");
  const top = row?.getBoundingClientRect().top ?? 0;
  const outcome = change();
  if (!row?.checkVisibility()) return outcome;
  const shift = () => row.getBoundingClientRect().top - top;
  for (let box = row.parentElement; box; box = box.parentElement) box.scrollTop += shift();
  if (shift() <= -1) {
    pushed?.style.removeProperty("padding-top");
    pushed = row.closest("details");
    pushed?.style.setProperty("padding-top", `${-shift()}px`);
  }
  return outcome;
}

/**
 * Removes a row. One that is under the pointer leaves a gap until that leaves the list, so that a second click hits nothing.
 * @param {HTMLElement} row
 * @param {() => void} onClosed Is called when such a gap has closed.
 */
export function takeOut(row, onClosed) {
  if (!row.matches("#saved :hover")) return row.remove();
  row.style.height = `${row.getBoundingClientRect().height}px`;
  row.className = "gap";
  for (const cell of row.children) cell.replaceChildren();
  row.parentElement?.addEventListener("pointerleave", () => steadily(() => (row.remove(), onClosed())), { once: true });
}
