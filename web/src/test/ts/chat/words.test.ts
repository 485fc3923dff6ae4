import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { faultsIn, translatedFiles } from "../../../../messages.js";

test("every word of the app is in a message, with the values that it names", () => {
  const files = translatedFiles();
  assert.ok(files.includes("src/main/ts/chat/shell/Settings.tsx"));
  assert.deepEqual(
    files.flatMap((file) => faultsIn(file, readFileSync(file, "utf8"))),
    [],
  );
});

const faultsOf = (code: string) => faultsIn("a.tsx", `const f = () => ${code}`);

test("a word outside a message is found", () => {
  for (const code of [
    `<p>edited</p>`,
    `<p>{isOpen ? "open" : undefined}</p>`,
    `<b aria-label="close" />`,
    `<Blank title={isOpen && "none"} />`,
    `toast("It is on its way.")`,
    `({ label: "Reply" })`,
    "`${count} unread`",
    `name + " and others"`,
    `new Mistake("Too long.")`,
    `t("Hello, {name}", { name: "Unknown person" })`,
  ])
    assert.match(faultsOf(code).join(), /words outside t\(\)/, code);
});

test("what is for programs is not taken for words", () => {
  for (const code of [
    `<p class="row browse" role="status">{t("Reply")} · 👍</p>`,
    `event.key === "Enter"`,
    `new Error("The host is gone.")`,
    `request("POST", "/createRoom", { preset: "private_chat" })`,
    `shelf.get("seen time")`,
    `\n// i18n-ignore\n"Report about"`,
  ])
    assert.deepEqual(faultsOf(code), [], code);
});

test("a message that would fail as it is shown is found", () => {
  assert.match(faultsOf(`t("Ban {name}?", { user })`).join(), /not its placeholders/);
  assert.match(faultsIn("a.ts", `const A = t("Ban")`).join(), /outside a function/);
  assert.throws(() => faultsOf(`t(text)`), /literals/);
  assert.throws(() => faultsOf(`t("Ban {name")`), SyntaxError);
});
