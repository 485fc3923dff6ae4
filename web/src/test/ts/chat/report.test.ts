import assert from "node:assert/strict";
import { test } from "node:test";
import { caseIn, type Report, textOfStatus, textsOf } from "../../../main/ts/chat/reports/report";

const [ANA, BEN, OLGA] = ["@u3:harbor", "@u4:harbor", "@u6:harbor"];
const REPORT: Report = {
  subject: BEN,
  room: `!${"ab".repeat(20)}:harbor`,
  event: `$${"cd".repeat(20)}`,
  reason: "Two\nlines",
  evidence: "x".repeat(20_000),
};
const by = (sender: string, ...texts: string[]) => texts.map((text) => ({ sender, text }));
const caseOf = (...parts: ReturnType<typeof by>[]) =>
  caseIn(parts.flat(), ANA, (user) => user === OLGA);

test("a report survives being cut into messages", () => {
  assert.deepEqual(caseOf(by(ANA, ...textsOf(REPORT))).report, REPORT);
});

test("only the staff set a status or replace a report", () => {
  const other = textsOf({ ...REPORT, reason: "Other" });
  const filed = by(ANA, ...textsOf(REPORT), ...other, textOfStatus("done"));
  assert.deepEqual(caseOf(by(BEN, ...other), filed), {
    report: REPORT,
    status: "open",
    isCopied: false,
  });
  const { report, status } = caseOf(filed, by(OLGA, ...other, textOfStatus("taken")));
  assert.deepEqual([report?.reason, status], ["Other", "taken"]);
});

test("a report is not called open if an organiser's answer cannot be read", () => {
  const locked = [ANA, OLGA].map((sender) => ({ sender, text: "🔒", isLocked: true }));
  assert.equal(caseOf(locked).status, "unknown");
  assert.equal(caseOf(locked, by(OLGA, textOfStatus("taken"))).status, "taken");
});
