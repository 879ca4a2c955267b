// Puts the page, its scripts and the WebAssembly into one file. Usage: node assemble.js ASSETS BOUND OUT

import { createHash } from "node:crypto";
import fs from "node:fs";
import path from "node:path";
import { build } from "esbuild";

const [assets, bound, out] = process.argv.slice(2).map((name) => path.resolve(name));
const read = (name) => fs.readFileSync(path.join(assets, name), "utf8");

const places = {
  name: "places",
  setup({ onResolve }) {
    onResolve({ filter: /^\.\/gridlock_firm/ }, (asked) => {
      // With a suffix it is a second copy.
      const [name, suffix] = asked.path.split(/(?=\?)/);
      return { path: path.join(bound, name), suffix };
    });
  },
};
// The script is not minified, so that it can be read. Only the paths of its parts are taken out.
const { outputFiles } = await build({
  entryPoints: [path.join(assets, "page.js")], bundle: true, format: "esm", loader: { ".gz": "binary" }, plugins: [places], write: false,
});
const script = outputFiles[0].text.replace(/^\/\/ .*\n/gm, "").replace(/^  "[^"\n]*\/([^"/\n]+)"\(\) \{$/gm, '  "$1"() {');

// The page may load nothing, and can reach the servers only by WebSocket, and `firm ui` on this computer.
const hash = createHash("sha256").update(script).digest("base64");
const policy = `default-src 'none'; script-src 'sha256-${hash}' 'wasm-unsafe-eval'; style-src 'unsafe-inline'; img-src data:; `
  + "connect-src ws: wss: http://127.0.0.1:*; base-uri 'none'; form-action 'none'";
const page = read("index.html")
  .replace("<title>", (tag) => `<meta http-equiv="content-security-policy" content="${policy}">\n${tag}`)
  .replaceAll("icon.svg", () => `data:image/svg+xml;base64,${btoa(read("icon.svg"))}`)
  .replace('<link rel="stylesheet" href="page.css">', () => `<style>${read("page.css")}</style>`)
  .replace('<script type="module" src="page.js"></script>', () => `<script type="module">${script}</script>`);
fs.writeFileSync(out, page);
