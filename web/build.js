// Bundles each page under src/main/ts, a folder with an index.html, into the files that a node serves.
// NAME/index.html becomes NAME.html; NAME/main.tsx, NAME.js; and NAME/style.css, NAME.css.
// lazy/NAME.ts becomes NAME.js too: a page loads it when it needs it, with import("/NAME.js").
// chat/later/screens.ts becomes screens-HASH.js, which takes what it shares with the app from chat.js.
// src/main/po/LANGUAGE.po becomes words-LANGUAGE-HASH.json, in which the app finds a message by its place.
// What is in src/main/static is served as it is.
// chat.html lists the app's files with their digests, and the service worker keeps just those.
import { execFileSync } from "node:child_process";
import { createHash } from "node:crypto";
import * as fs from "node:fs";
import { basename } from "node:path";

const SOURCES = "src/main/ts";
const STATIC = "src/main/static";
/** The pages that read the app's catalogues. */
const SHARING_WORDS = ["scan", "screen"];
const SITE = "target/classes/harbor/web/site";

const changed = (file) => fs.statSync(file, { throwIfNoEntry: false })?.mtimeMs ?? 0;
if (changed("node_modules/.package-lock.json") < changed("package-lock.json")) {
  execFileSync("npm", ["ci", "--ignore-scripts", "--no-audit", "--no-fund"], { stdio: "inherit" });
}
const { build } = await import("esbuild");
const { messagesPlugin } = await import("./messages.js");
const { allMessages, compiled, keyOf, translations } = await import("./catalogues.js");

const pages = fs.readdirSync(SOURCES).filter((page) => changed(`${SOURCES}/${page}/index.html`));
const options = {
  bundle: true,
  minify: true,
  format: "esm",
  // Older than the browsers that run the app, so that these can still say why they do not.
  target: ["chrome80", "safari14.1", "firefox78"],
  // They all parse `?.`. It would be written out, at 2 kB, for a fault of Chrome before 91.
  supported: { "optional-chain": true },
  loader: { ".svg": "dataurl" },
  plugins: [messagesPlugin()],
  outdir: SITE,
  write: false,
};
const scriptOf = (page) => ({ in: `${SOURCES}/${page}/main.tsx`, out: page });
const others = await build({
  ...options,
  entryPoints: [
    ...pages.filter((page) => page !== "chat" && !SHARING_WORDS.includes(page)).map(scriptOf),
    ...pages.map((page) => ({ in: `${SOURCES}/${page}/style.css`, out: page })),
    ...fs
      .readdirSync(`${SOURCES}/lazy`)
      .map((file) => ({ in: `${SOURCES}/lazy/${file}`, out: basename(file, ".ts") })),
  ],
});
// The later screens import the app, so all of it is in the shared chunk, and its entry is empty.
const chatOptions = {
  ...options,
  entryPoints: [
    { ...scriptOf("chat"), out: "empty" },
    { in: `${SOURCES}/chat/later/screens.ts`, out: "screens-HASH" },
  ],
  splitting: true,
  chunkNames: "chat",
};

// The words that only the later screens and a hall's screen have come last, and in a file of their own.
const trial = await build({ ...chatOptions, plugins: [], metafile: true });
const laterSources = trial.metafile.outputs[`${SITE}/screens-HASH.js`].inputs;
const isLater = (file) => `${SOURCES}/${file}` in laterSources || file.startsWith("screen/");
const [first, later] = [[], []];
for (const message of allMessages().values())
  ([...message.files].every(isLater) ? later : first).push(message);
const places = new Map([...first, ...later].map((message, place) => [keyOf(message), place]));
const languages = ["en", ...translations()];
const catalogues = new Map(
  languages.flatMap((language) => [
    [language, compiled(language, first)],
    [`${language}-later`, compiled(language, later)],
  ]),
);
const wordsHash = createHash("sha256")
  .update(`${[...catalogues]}`)
  .digest("hex")
  .slice(0, 12);
const wordsFile = (name) => `words-${name}-${wordsHash}.json`;
const translated = {
  plugins: [messagesPlugin((message) => places.get(keyOf(message)))],
  define: { LANGUAGES: JSON.stringify(languages), WORDS_HASH: `"${wordsHash}"` },
};
const sharing = await build({
  ...options,
  ...translated,
  entryPoints: SHARING_WORDS.map(scriptOf),
});
const chat = await build({ ...chatOptions, ...translated });
const outputFiles = [...others.outputFiles, ...sharing.outputFiles, ...chat.outputFiles].filter(
  ({ path }) => basename(path) !== "empty.js",
);
const hash = createHash("sha256");
for (const { contents } of chat.outputFiles) hash.update(contents);
const screensFile = `screens-${hash.digest("hex").slice(0, 12)}.js`;
const withHash = (text) => text.replaceAll("screens-HASH.js", screensFile);

// A private method's name is shortened if the sources use that word for nothing else.
const textOf = (path) =>
  fs.statSync(path).isDirectory()
    ? fs
        .readdirSync(path)
        .map((name) => textOf(`${path}/${name}`))
        .join("")
    : fs.readFileSync(path, "utf8");
const source = textOf(SOURCES);
const PRIVATE_METHOD = /\bprivate (?:async )?(\w+)[(<]/g;
const otherWords = new Set(
  source
    .replace(PRIVATE_METHOD, "")
    .replace(/\bthis\.\w+/g, "")
    .match(/\w+/g),
);
const privateNames = [...source.matchAll(PRIVATE_METHOD)]
  .map(([, name]) => name)
  .filter((name) => !otherWords.has(name));

// What every guest loads is minified again, which takes seconds and saves 4% after gzip.
const { minify } = await import("terser");
const smallest = async ({ path, text }) =>
  ["chat.js", "screens-HASH.js", "qr-reader.js"].includes(basename(path))
    ? (
        await minify(text, {
          module: true,
          ecma: 2020,
          compress: { passes: 3, lhs_constants: false },
          mangle: {
            properties: { regex: new RegExp(`^(${privateNames.join("|")})$`), keep_quoted: true },
          },
        })
      ).code
    : text;

// Zopfli's gzip is 4% smaller than zlib's.
const { gzipAsync } = (await import("@gfx/zopfli")).default;
const digests = new Map();
async function keep(name, bytes) {
  digests.set(name, createHash("sha256").update(bytes).digest("base64"));
  fs.writeFileSync(`${SITE}/${name}.gz`, await gzipAsync(Buffer.from(bytes), { numiterations: 5 }));
}
fs.rmSync(SITE, { recursive: true, force: true });
fs.mkdirSync(SITE, { recursive: true });
for (const file of outputFiles)
  await keep(withHash(basename(file.path)), withHash(await smallest(file)));
for (const file of fs.readdirSync(STATIC)) await keep(file, fs.readFileSync(`${STATIC}/${file}`));
for (const [name, words] of catalogues) await keep(wordsFile(name), words);
const appFiles = [
  "chat.js",
  screensFile,
  ...[...catalogues.keys()].map(wordsFile),
  "chat.css",
  "app.webmanifest",
  "icon.png",
]
  .map((name) => `/${name}:${digests.get(name)}`)
  .join(" ");
for (const page of pages) {
  const html = fs.readFileSync(`${SOURCES}/${page}/index.html`, "utf8");
  await keep(`${page}.html`, html.replace("APP_FILES", appFiles));
}
