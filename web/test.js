// Runs each NAME.test.ts under src/test/ts with node:test. Node 20 reads no TypeScript, so they are bundled first.
import { spawnSync } from "node:child_process";
import * as fs from "node:fs";
import { build } from "esbuild";
import { messagesPlugin } from "./messages.js";

const BUNDLES = "target/test-js";

fs.rmSync(BUNDLES, { recursive: true, force: true });
const { metafile } = await build({
  entryPoints: ["src/test/ts/**/*.test.ts"],
  bundle: true,
  plugins: [messagesPlugin()],
  platform: "node",
  format: "esm",
  sourcemap: "inline",
  outdir: BUNDLES,
  metafile: true,
});
const options = ["--import=./node18.js", "--enable-source-maps", "--test", "--test-reporter=spec"];
const files = Object.keys(metafile.outputs);
process.exit(spawnSync(process.execPath, [...options, ...files], { stdio: "inherit" }).status ?? 1);
