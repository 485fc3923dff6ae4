import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { faultOf } from "../../../../catalogues.js";
import { faultsIn, translatedFiles } from "../../../../messages.js";
import { versionFor } from "../../../main/ts/chat/text/multilingual";
import { numeral, speak, t } from "../../../main/ts/common/i18n";
import { refusalInWords } from "../../../main/ts/common/refusals";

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

test("a translation that is missing or unfit is found", () => {
  const votes = "{count, plural, one {# vote} other {# votes}}";
  const where = "{node, select, device {phone} other {gateway}}";
  assert.match(faultOf("de", "Ban", "")!, /not translated/);
  assert.match(faultOf("de", "Ban {name}?", "{Name} sperren?")!, /other placeholders/);
  assert.match(faultOf("de", "Ban {name}?", "Sperren?")!, /other placeholders/);
  assert.match(faultOf("de", "Ban {name}?", "{name, number} sperren?")!, /another kind/);
  assert.match(faultOf("ar", votes, "{count, plural, one {صوت} other {# صوت}}")!, /two, few, many/);
  assert.match(faultOf("de", where, "{node, select, gerät {Handy} other {Gateway}}")!, /device/);
  assert.throws(() => faultOf("de", "Ban {name}?", "{name sperren?"), SyntaxError);
  assert.equal(faultOf("ja", votes, "{count, number} 票"), undefined);
});

test("a name keeps its own direction inside a sentence of the other", (context) => {
  const ban = (name: string) => t("Ban {name}?", { name });
  assert.equal(ban("Ana (u7)"), "Ban Ana (u7)?");
  assert.equal(ban("ليلى"), "Ban \u2068ليلى\u2069?");
  assert.equal(ban("\u202eanA"), "Ban \u2068\u202eanA\u2069?");
  context.after(() => speak({ language: "en", locale: "en", dir: "ltr" }, []));
  speak({ language: "ar", locale: "ar-EG", dir: "rtl" }, []);
  assert.equal(ban("Ana (u7)"), "Ban \u2068Ana (u7)\u2069?");
  assert.equal(numeral(12), "١٢");
});

test("each code that the manual gives for a refusal has words of its own", (context) => {
  const manual = readFileSync("../docs/client-api.md", "utf8");
  // The app answers these by itself.
  const unseen = ["CHAT.HARBOR_SIGNATURE_NEEDED", "CHAT.HARBOR_UNKNOWN_DRAFT"];
  const codes = manual.match(/CHAT\.HARBOR_\w+/g)!.filter((code) => !unseen.includes(code));
  context.after(() => speak({ language: "en", locale: "en", dir: "ltr" }, []));
  speak({ language: "de", locale: "de", dir: "ltr" }, []);
  for (const code of codes)
    assert.doesNotMatch(refusalInWords(code, undefined, "WHY"), /WHY/, code);
  assert.match(refusalInWords("M_FORBIDDEN", "banned", "WHY"), /banned from this room/);
  assert.match(refusalInWords("CHAT.HARBOR_NEW", undefined, "WHY"), /could not be done.*WHY/);
});

test("an announcement in several languages reads as the vectors say", () => {
  const { languages } = JSON.parse(readFileSync("../docs/urgent-vectors.json", "utf8"));
  assert.ok(languages.length > 0);
  for (const { name, body, reader, reads } of languages)
    assert.equal(versionFor([reader], body), reads, name);
  assert.equal(versionFor(["it", "de", "en"], "[en] Fire\n[de] Feuer"), "Feuer");
});
