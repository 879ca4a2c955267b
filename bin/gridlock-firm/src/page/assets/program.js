// The program behind the page. It is `firm ui` if that served the page, and otherwise the WebAssembly inside the page.

const isServedByUi = location.hostname === "127.0.0.1" && /^\/[0-9a-f]{32}\/(\d+\/)?$/.test(location.pathname);
let program;

export async function start() {
  program = await (isServedByUi ? import("./program-on-this-computer.js") : import("./program-in-this-page.js"));
  await program.start();
}

export const ask = (...request) => program.ask(...request);
