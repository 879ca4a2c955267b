// Puts the page, its scripts and the WebAssembly into one file. Usage: node assemble.js ASSETS BOUND OUT

import { createHash } from "node:crypto";
import fs from "node:fs";
import path from "node:path";
import { build } from "esbuild";

const [assets, bound, out] = process.argv.slice(2).map((name) => path.resolve(name));
const read = (name) => fs.readFileSync(path.join(assets, name), "utf8");

const places = {
  name: "places",
  setup({ onResolve, onLoad }) {
    onResolve({ filter: /^\.\/gridlock_firm/ }, (asked) => {
      // With a suffix it is a second copy.
      const [name, suffix] = asked.path.split(/(?=\?)/);
      return { path: path.join(bound, name), suffix };
    });
    onLoad({ filter: /worker\.js$/ }, async ({ suffix }) => (suffix ? { contents: await bundle("worker.js", "iife"), loader: "text" } : undefined));
  },
};

/** The script is not minified, so that it can be read. Only the paths of its parts are taken out. */
async function bundle(name, format) {
  const { outputFiles } = await build({
    entryPoints: [path.join(assets, name)], bundle: true, format, loader: { ".gz": "binary" }, plugins: [places], write: false,
  });
  return outputFiles[0].text.replace(/^ {0,2}\/\/ .*\n/gm, "").replace(/^  "[^"\n]*\/([^"/\n]+)"\(\) \{$/gm, '  "$1"() {');
}
const script = await bundle("page.js", "esm");

// The page may load nothing, and can reach the servers only by WebSocket, and `firm ui` on this computer.
const hash = createHash("sha256").update(script).digest("base64");
const policy = `default-src 'none'; script-src 'sha256-${hash}' 'wasm-unsafe-eval'; style-src 'unsafe-inline'; img-src data:; `
  + "worker-src blob:; connect-src ws: wss: http://127.0.0.1:*; base-uri 'none'; form-action 'none'";
const [, version] = read("../../../../../Cargo.toml").match(/^version = "(.*)"$/m);
const page = read("index.html")
  .replace("<title>", (tag) => `<meta http-equiv="content-security-policy" content="${policy}">\n<meta name="generator" content="Gridlock ${version}">\n${tag}`)
  .replaceAll("icon.svg", () => `data:image/svg+xml;base64,${btoa(read("icon.svg"))}`)
  .replace('<link rel="stylesheet" href="page.css">', () => `<style>${read("page.css")}</style>`)
  .replace('<script type="module" src="page.js"></script>', () => `<script type="module">${script}</script>`);
fs.writeFileSync(out, page);
