// The thread that runs the WebAssembly, so that the page answers while a large book is read or sealed.

// @ts-expect-error tools/build-page makes it.
import * as wasm from "./gridlock_firm.js";
// @ts-expect-error Likewise. This is a second copy of the program, which holds nothing of the firm.
import * as spare from "./gridlock_firm.js?spare";

/** @type {Record<string, (...given: any[]) => unknown>} */
const functions = {
  ...wasm,

  /** @param {ArrayBuffer} bytes */
  async start(bytes) {
    const compiled = await WebAssembly.compile(bytes);
    await Promise.all([wasm, spare].map((copy) => copy.default({ module_or_path: compiled })));
  },

  /**
   * A library that panics over a file ends the program that it is in, so the spare copy reads each file first.
   * @param {string} name
   * @param {Uint8Array} bytes
   */
  try_reading(name, bytes) {
    try {
      spare.try_reading(name, bytes);
    } catch {
      spare.__wbg_reset_state();
      throw new Error("This file is damaged, and was not added.");
    }
  },

  /** Each with its contents, unless it was removed. */
  changed_files: () => wasm.changed_files().map((/** @type {string} */ name) => [name, wasm.file(name)]),
};

/** @param {MessageEvent<{name: string, given: unknown[]}>} event */
self.onmessage = async ({ data: { name, given }, ports: [reply] }) => {
  try {
    reply.postMessage({ value: await functions[name](...given) });
  } catch (error) {
    reply.postMessage({ failure: error instanceof Error ? error.message : `${error}` });
  }
};
