// Records what a release keeps in two browsers, with messages at each stage of sending, for OldBrowserIT.
// Usage: node record-browser.cjs /path/to/that/release/harbor OUT.json
const { execFileSync, spawn } = require("node:child_process");
const fs = require("node:fs");
const os = require("node:os");
const { chromium } = require("playwright-core");

const [HARBOR, OUT] = process.argv.slice(2);
const PORT = 19430;
const folder = fs.mkdtempSync(`${os.tmpdir()}/harbor-browser-`);
const harbor = (...words) => execFileSync(HARBOR, words, { cwd: folder, encoding: "utf8" }).trim();
const textOf = (file) => fs.readFileSync(require("node:path").resolve(folder, file), "utf8").trim();
const badge = (role, name) => harbor("venue", "badge", "v", "--role", role, name);

async function readStorage() {
  const done = (request) => new Promise((then) => (request.onsuccess = () => then(request.result)));
  const databases = [];
  for (const { name, version } of await indexedDB.databases()) {
    const database = await done(indexedDB.open(name));
    for (const store of database.objectStoreNames) {
      const table = database.transaction(store).objectStore(store);
      databases.push({ name, version, store, keyPath: table.keyPath, records: await done(table.getAll()) });
    }
  }
  return { localStorage: { ...localStorage }, databases };
}

async function enter(browser, file) {
  const page = await (await browser.newContext()).newPage();
  await page.goto(`http://chat.test:${PORT}/#badge=${textOf(file)}`);
  await page.getByRole("button", { name: "Start chatting" }).click();
  await page.getByRole("link", { name: "Browse rooms" }).click();
  await page.getByRole("button", { name: "Join Hall" }).click();
  return page;
}

async function say(page, text, row = "article[data-event-id]") {
  await page.getByRole("textbox", { name: "Message" }).fill(text);
  await page.getByRole("button", { name: "Send" }).click();
  await page.locator(row, { hasText: text }).waitFor();
}

async function record(browser, ana, ben) {
  const asker = await enter(browser, ben);
  await say(asker, "A question");
  const page = await enter(browser, ana);
  const question = page.locator("article", { hasText: "A question" });
  await question.hover();
  await question.getByLabel("Message actions").click();
  await page.getByRole("menuitem", { name: "Reply" }).click();
  await say(page, "An answer that only its gateway had");
  const signed = page.waitForRequest(/chat\.harbor\/events$/);
  await page.route(/chat\.harbor\/events$/, (route) => route.abort());
  await say(page, "Signed, and never uploaded", "article");
  await signed;
  await say(page, "Not even signed", "article");
  await page.getByRole("textbox", { name: "Message" }).fill("Still being typed");
  await page.evaluate(() => dispatchEvent(new Event("pagehide")));
  return { ana: await page.evaluate(readStorage), ben: await asker.evaluate(readStorage) };
}

(async () => {
  harbor("venue", "init", "v");
  const [gateway, ana, ben] = [badge("gateway", "Gateway"), badge("attendee", "Ana"), badge("attendee", "Ben")];
  const room = harbor("venue", "room", "v", "Hall");
  const options = `--data g --badge ${gateway} --import v/venue.events --no-lan --api-host 127.0.0.1 --api-port ${PORT}`;
  const node = spawn(HARBOR, ["gateway", ...options.split(" ")], { cwd: folder, stdio: "ignore" });
  const args = ["--no-sandbox", "--no-proxy-server", "--host-resolver-rules=MAP chat.test 127.0.0.1"];
  const browser = await chromium.launch({ executablePath: "/usr/bin/chromium", args });
  try {
    const isUp = () => fetch(`http://127.0.0.1:${PORT}/`).catch(() => false);
    while (node.exitCode === null && !(await isUp())) await new Promise((wake) => setTimeout(wake, 200));
    const browsers = await record(browser, ana, ben);
    const events = fs.readFileSync(`${folder}/v/venue.events`, "base64");
    fs.writeFileSync(OUT, `${JSON.stringify({ room, gateway: textOf(gateway), events, ...browsers }, null, 1)}\n`);
  } finally {
    node.kill("SIGKILL");
    await browser.close();
    fs.rmSync(folder, { recursive: true, force: true });
  }
})();
