// A list of any length, with a search and pages. The program does the searching, so only one page is ever here.

import { call, el, fill, guarded } from "./common.js";
import { steadily, takeOut } from "./pointer.js";

const ROWS_A_PAGE = 100;
/** A shorter list needs no search. */
const SEARCHED_FROM = 10;

/** @typedef {{side: string, counterparty: string, number: string}} Named */

/** @param {Named} invoice */
export const idOf = ({ side, counterparty, number }) => JSON.stringify([side, counterparty, number]);

/**
 * Its element stays while its rows change, and so do the search, the page and whether it is unfolded.
 * @param {{list: string, className: string, title: string, header: string[], open?: boolean}} about
 * @param {(invoice: any) => unknown[]} cellsOf
 * @returns {{element: HTMLElement, show: (count: number) => Promise<void>}}
 */
export function pagedList({ list, className, title, header, open = false }, cellsOf) {
  let skip = 0;
  let isAsking = false;
  let isStale = false;
  let isEmpty = true;
  /** @param {() => number} to */
  const turn = (to) => guarded(() => {
    skip = to();
    return refresh();
  });
  const search = el("input", { type: "search", placeholder: "Firm, number or amount", ariaLabel: `Search in “${title}”`, oninput: turn(() => 0) });
  const previous = el("button", { type: "button", onclick: turn(() => Math.max(0, skip - ROWS_A_PAGE)) }, "Previous");
  const next = el("button", { type: "button", onclick: turn(() => skip + ROWS_A_PAGE) }, "Next");
  const place = el("span", { className: "quiet", role: "status" });
  const controls = el("p", { className: "action paging" }, search, previous, next, place);
  const total = el("span", { className: "count" });
  const table = el("table", { className: "stacked" }, el("tr", {}, header.map((name) => el("th", {}, name))));
  const element = el("details", { className, open, hidden: true }, el("summary", {}, title, total), controls,
    el("div", { className: "scroll", tabIndex: 0, role: "group", ariaLabel: title }, table));

  /** @type {Map<string, {line: HTMLElement, text: string}>} */
  let drawn = new Map();

  /** @type {(content: unknown, column: number) => HTMLElement} */
  function cell(content, column) {
    const made = el("td", {}, content);
    made.dataset.label = header[column];
    return made;
  }

  /**
   * A row that has not changed is left alone, since a click or a date may be under way in it.
   * @param {Named[]} rows
   */
  function draw(rows) {
    const before = drawn;
    drawn = new Map(rows.map((it) => {
      const { line, text } = before.get(idOf(it)) ?? { line: el("tr"), text: "" };
      if (text !== JSON.stringify(it)) fill(line, cellsOf(it).map(cell));
      return [idOf(it), { line, text: JSON.stringify(it) }];
    }));
    for (const [id, { line }] of before) if (!drawn.has(id)) takeOut(line, hideIfEmpty);
    let above = table.firstElementChild;
    for (const { line } of drawn.values()) {
      while (above?.nextElementSibling?.matches(".gap")) above = above.nextElementSibling;
      if (above?.nextElementSibling !== line) above?.after(line);
      above = line;
    }
  }

  function hideIfEmpty() {
    element.hidden = isEmpty && table.children.length === 1;
  }

  async function ask() {
    /** @type {{found: number, rows: Named[]}} */
    const { found, rows } = await call("POST", "rows", { list, search: search.value, skip, take: ROWS_A_PAGE });
    if (skip >= found && skip > 0) {
      skip = 0;
      isStale = true;
    }
    if (isStale) return;
    steadily(() => (draw(rows), hideIfEmpty()));
    const [first, last, all] = [skip + 1, skip + rows.length, found].map((it) => it.toLocaleString("en"));
    fill(place, found === 0 ? "None was found." : `${first} to ${last} of ${all}`);
    Object.assign(previous, { hidden: found <= ROWS_A_PAGE, disabled: skip === 0 });
    Object.assign(next, { hidden: found <= ROWS_A_PAGE, disabled: skip + ROWS_A_PAGE >= found });
  }

  /** Keys that are typed during a search make only one more. */
  async function refresh() {
    isStale = true;
    while (isStale && !isAsking) {
      isStale = false;
      isAsking = true;
      await ask().finally(() => (isAsking = false));
    }
  }

  /** @param {number} count */
  async function show(count) {
    steadily(() => {
      controls.hidden = count < SEARCHED_FROM;
      isEmpty = count === 0;
      hideIfEmpty();
    });
    if (controls.hidden) search.value = "";
    fill(total, count.toLocaleString("en"));
    await refresh();
  }

  return { element, show };
}
