// Finds the app's messages in its sources, and the words that are in no message: docs/languages.md.
import { parse as parseScript } from "@babel/parser";
import { parse as parseMessage, TYPE } from "@formatjs/icu-messageformat-parser";
import * as fs from "node:fs";

/**
 * @typedef {{ type: string, start: number, end: number, [field: string]: any }} Node
 * @typedef {import("@formatjs/icu-messageformat-parser").MessageFormatElement} Element
 * @typedef {{ text: string, context: string, call: Node, isEarly: boolean }} Message
 */

/** The pages for staff, such as the desk's, are in English only. */
const TRANSLATED = ["chat", "common", "scan", "screen"].map((folder) => `src/main/ts/${folder}`);

/** @type {(path: string) => string[]} */
const scriptsIn = (path) =>
  fs.statSync(path).isDirectory()
    ? fs.readdirSync(path).flatMap((name) => scriptsIn(`${path}/${name}`))
    : [path].filter(() => /\.tsx?$/.test(path));

export const translatedFiles = () => TRANSLATED.flatMap(scriptsIn).sort();

/**
 * Each node of a script, with those around it, the nearest first.
 * @type {(file: string, source: string) => [Node, Node[]][]}
 */
function nodesIn(file, source) {
  /** @type {[Node, Node[]][]} */
  const found = [];
  /** @type {(node: any, around: Node[]) => void} */
  const visit = (node, around) => {
    if (Array.isArray(node)) return node.forEach((each) => visit(each, around));
    if (typeof node?.type !== "string") return;
    found.push([node, around]);
    const inside = [node, ...around];
    for (const child of Object.values(node)) visit(child, inside);
  };
  const plugins = /** @type {const} */ (["typescript", "jsx"]).slice(0, file.endsWith("x") ? 2 : 1);
  visit(parseScript(source, { sourceType: "module", plugins, attachComment: false }).program, []);
  return found;
}

/** @type {(node?: Node) => boolean} */
const isMessage = (node) => node?.type === "CallExpression" && /^(t|rich)$/.test(node.callee.name);

/** @type {(file: string, source: string) => Message[]} */
export function messagesIn(file, source) {
  if (!/\b(t|rich)\(/.test(source)) return [];
  return nodesIn(file, source).flatMap(([call, around]) => {
    if (!isMessage(call)) return [];
    const [text, , context] = call.arguments;
    if ([text, context ?? text].some((each) => each?.type !== "StringLiteral"))
      throw new Error(`${file}:${call.loc.start.line}: a message and its context are literals`);
    const isEarly = !around.some(({ type }) => /Function|Method|ClassProperty/.test(type));
    return { text: text.value, context: context?.value ?? "", call, isEarly };
  });
}

/** @param {string} text */
export const elementsOf = (text) =>
  parseMessage(text, { ignoreTag: true, shouldParseSkeletons: true });

/**
 * Each placeholder of a message, those inside others too.
 * @type {(elements: Element[]) => Exclude<Element, { type: TYPE.pound }>[]}
 */
export const placeholdersIn = (elements) =>
  elements.flatMap((each) => {
    if (each.type === TYPE.literal || each.type === TYPE.pound) return [];
    const options = "options" in each ? Object.values(each.options) : [];
    return [each, ...options.flatMap(({ value }) => placeholdersIn(value))];
  });

/** @param {string} text */
export const namesIn = (text) =>
  [...new Set(placeholdersIn(elementsOf(text)).map((each) => each.value))].sort();

/**
 * A message as the app takes it, so that the app needs no parser.
 * @param {string} text
 */
export function parsed(text) {
  const elements = elementsOf(text);
  const [first] = elements;
  return elements.length === 1 && first?.type === TYPE.literal ? first.value : elements;
}

/**
 * For esbuild: puts what `compile` gives in the place of each message, and leaves the parser out.
 * @param {(message: Message) => unknown} compile
 * @returns {import("esbuild").Plugin}
 */
export const messagesPlugin = (compile = ({ text }) => parsed(text)) => ({
  name: "messages",
  setup(build) {
    build.onResolve(
      { filter: /icu-messageformat-parser$/ },
      ({ path, importer, kind, resolveDir }) =>
        importer.includes("intl-messageformat")
          ? build.resolve(`${path}/no-parser.js`, { kind, resolveDir })
          : undefined,
    );
    build.onLoad({ filter: /src.(main|test).ts.*\.tsx?$/ }, ({ path }) => {
      let contents = fs.readFileSync(path, "utf8");
      const edits = messagesIn(path, contents).flatMap((message) => {
        const [text, , context] = message.call.arguments;
        const edit = { ...text, put: JSON.stringify(compile(message)) };
        return context ? [edit, { ...context, put: "" }] : [edit];
      });
      for (const { start, end, put } of edits.sort((a, b) => b.start - a.start))
        contents = contents.slice(0, start) + put + contents.slice(end);
      return { contents, loader: "default" };
    });
  },
});

/** A capitalised word, or two words. In a template, `_` stands for each value. */
const PROSE = /(^|[\s“(])[A-Z][a-z]+(?![\w-])|[A-Za-z’_][,.:]? [a-z]{2,}\b/;
const SAME_IN_EVERY_LANGUAGE = /^Harbor$|^_?Harbor$|^(Ctrl|Alt) |^Bearer |^harbor:/;
const SHOWN_ATTRIBUTE = /^(aria-label|alt|label|lead|placeholder|text|title|verb)$/;
const KEY = /^(Arrow\w+|Enter|Escape|Tab)$/;
/** Their arguments are for programs, or for the console. */
const NOT_SHOWN =
  /^(Error|BadDraft|RegExp|expect|get|put|remove|closest|querySelector(All)?|matchMedia|startsWith|includes|later)$/;
/** A value goes through these as it is. */
const PASSING = /^(Conditional|Logical|Parenthesized)Expression$/;

/** @type {(node: Node, around: Node[]) => boolean} */
function isStray(node, around) {
  const text =
    node.type === "TemplateLiteral"
      ? node.quasis.map((/** @type {Node} */ each) => each.value.cooked).join("_")
      : /^(StringLiteral|JSXText)$/.test(node.type) && node.value.trim();
  if (!text || !/\p{L}/u.test(text) || SAME_IN_EVERY_LANGUAGE.test(text)) return false;
  if (node.type === "JSXText") return true;
  const [user, outer] = around.slice(around.findIndex(({ type }) => !PASSING.test(type)));
  if (!user || isMessage(user) || user.key === node || KEY.test(text)) return false;
  if (/^(TSLiteralType|SwitchCase|ImportDeclaration)$/.test(user.type)) return false;
  if (user.type === "BinaryExpression" && user.operator !== "+") return false;
  const callee = user.callee?.property ?? user.callee?.consequent ?? user.callee;
  if (NOT_SHOWN.test(callee?.name ?? "")) return false;
  const holder = user.type === "JSXExpressionContainer" ? outer : user;
  if (holder?.type === "JSXElement" || holder?.type === "JSXFragment") return true;
  if (holder?.type !== "JSXAttribute") return PROSE.test(text);
  return (
    SHOWN_ATTRIBUTE.test(holder.name.name) ||
    (!/^(class|rel)$/.test(holder.name.name) && PROSE.test(text))
  );
}

/**
 * The literals that look like words for the user, and are in no message. One that is for programs
 * has `i18n-ignore` in a comment on the line above.
 * @type {(file: string, source: string) => [Node, Node[]][]}
 */
export function straysIn(file, source) {
  const lines = source.split("\n");
  return nodesIn(file, source).filter(
    ([node, around]) =>
      isStray(node, around) && !lines[node.loc.start.line - 2]?.includes("i18n-ignore"),
  );
}

/**
 * What is wrong with a script's words.
 * @type {(file: string, source: string) => string[]}
 */
export function faultsIn(file, source) {
  /** @type {(node: Node, fault: string) => string} */
  const at = (node, fault) =>
    `${file}:${node.loc.start.line}: ${fault}: ${source.slice(node.start, node.end).trim()}`;
  const faults = straysIn(file, source).map(([node]) => at(node, "words outside t()"));
  for (const { text, call, isEarly } of messagesIn(file, source)) {
    if (isEarly) faults.push(at(call, "outside a function, before the language is loaded"));
    const given = (call.arguments[1]?.properties ?? []).map(
      (/** @type {Node} */ it) => it.key?.name,
    );
    if (`${given.sort()}` !== `${namesIn(text)}`)
      faults.push(at(call, "the values are not its placeholders"));
  }
  return faults;
}
