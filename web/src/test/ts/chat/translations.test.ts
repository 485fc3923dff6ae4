import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { allMessages, faultOf, TEMPLATE, textsIn, translations } from "../../../../catalogues.js";

const messages = allMessages();

test("the template and the catalogues have the sources' messages: if not, `npm run extract`", () => {
  const template = readFileSync(TEMPLATE, "utf8");
  assert.equal(template.match(/^msgid "[^"]/gm)!.length, messages.size);
  for (const language of translations())
    assert.deepEqual(new Set(textsIn(language).keys()), new Set(messages.keys()), language);
});

test("every message is translated, with its placeholders and the language's plurals", () => {
  assert.ok(translations().includes("ar") && messages.size > 500);
  const faults = translations().flatMap((language) => {
    const texts = textsIn(language);
    return [...messages].flatMap(([key, { text }]) => {
      const fault = faultOf(language, text, texts.get(key));
      return fault ? `${language}.po: "${text}" ${fault}` : [];
    });
  });
  assert.deepEqual(faults, []);
});
