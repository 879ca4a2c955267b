// The row under the pointer stays there while the page changes, so that a click does not hit the next one.

/**
 * The list that was pushed down, since the page could be scrolled back no further.
 * @type {HTMLElement | null}
 */
let pushed = null;

/**
 * Runs `change`, and then puts that row back.
 * @template T
 * @param {() => T} change
 */
export function steadily(change) {
  const row = document.querySelector("#saved tr:hover");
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
