import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { SEALED, UNREADABLE } from "../../../main/ts/chat/model/events";
import type { Request } from "../../../main/ts/chat/model/requests";
import { exhibitsOf } from "../../../main/ts/chat/reports/evidence";
import { BadDraft, parse, Reader } from "../../../main/ts/chat/roaming/drafts";
import { userOf, wordsIn } from "../../../main/ts/chat/roaming/intents";
import { fromBase64, toBase64 } from "../../../main/ts/chat/roaming/signing";
import { Auditor, type Told, type Writing } from "../../../main/ts/chat/sealing/Auditor";
import { bodyOf, fillContent } from "../../../main/ts/chat/sealing/bodies";
import { readEnrolment } from "../../../main/ts/chat/sealing/devices";
import { shareOf } from "../../../main/ts/chat/sealing/Epoch";
import { Keys } from "../../../main/ts/chat/sealing/Keys";
import { openAll } from "../../../main/ts/chat/sealing/opening";
import { seeded } from "./fakes";

/** Java wrote them: see SealedVectorsTest. */
interface Vectors {
  venue: string;
  room: string;
  readers: { seed: string; enrolment: string; public_key: string }[];
  audience: { digest: string; enrolments: string[]; invited: number[]; invitations: string[] };
  share: string;
  grant: string;
  posts: { id: string; bytes: string; reads: string }[];
}

const vectors: Vectors = JSON.parse(readFileSync("../docs/encryption-vectors.json", "utf8"));
const ROOM = `!${vectors.room}:harbor`;
const base64 = (hex: string) => toBase64(hexToBytes(hex));
const bodyIn = (hex: string) => parse(hexToBytes(hex)).body;
const [ANA, HOSTED, LATE] = [0, 1, 2];

function keysOf(reader: number) {
  const { seed, enrolment } = vectors.readers[reader]!;
  return new Keys({
    venue: base64(vectors.venue),
    badge: "",
    enrolment: base64(enrolment),
    seed: base64(seed),
  });
}

const TOLD: Told = {
  digest: vectors.audience.digest,
  enrolments: vectors.audience.enrolments.map(base64),
  invited: vectors.audience.invited.map(userOf),
  invitations: vectors.audience.invitations.map(base64),
  signers: vectors.audience.enrolments.map(base64),
  revoked: [],
  epochs: [],
  grants: [],
};
const audienceIn = (told: Told, room = ROOM) =>
  new Auditor(base64(vectors.venue)).audienceIn(told, room);

function eventOf({ id, bytes }: Vectors["posts"][number]): any {
  const { kind, user } = parse(hexToBytes(bytes));
  const content = {
    [SEALED]: base64(bytes),
    "m.relates_to": kind === "edit" ? { rel_type: "m.replace" } : undefined,
  };
  const type = kind === "reaction" ? "m.reaction" : "m.room.message";
  return { event_id: `$${id}`, room_id: ROOM, sender: userOf(user), type, content, unsigned: {} };
}

async function read(
  keys: Keys,
  events: any[],
  shares = [vectors.share, vectors.grant],
  awaited = false,
) {
  const host = async (_method: string, _path: string, asked: any) => ({
    ...TOLD,
    epochs: Object.fromEntries(
      asked.shares.map((id: string) => [id, { shares: shares.map(base64), awaited }]),
    ),
  });
  await openAll({ chunk: events }, keys, host as Request, new Set([ROOM]));
  return events.map(({ content }) => content[UNREADABLE]?.toUpperCase() ?? wordsIn(content));
}

for (const reader of [ANA, HOSTED, LATE]) {
  test(`reader ${reader} has Java's key, and reads what Java does`, async () => {
    const keys = keysOf(reader);
    const events = vectors.posts.map(eventOf);
    assert.equal(bytesToHex(keys.device.publicKey), vectors.readers[reader]!.public_key);
    assert.deepEqual(
      await read(keys, events),
      vectors.posts.map(({ reads }) => reads),
    );
    assert.deepEqual(events[1].content["m.mentions"], { user_ids: [userOf(2)] });
  });
}

test("the browser makes Java's share, grant and ciphertexts, byte for byte", () => {
  const epoch = keysOf(HOSTED).openAny(ROOM, [base64(vectors.share)])!;
  assert.deepEqual(epoch.sharesFor(audienceIn(TOLD)), [bodyIn(vectors.share)]);
  const late = readEnrolment(base64(vectors.readers[LATE]!.enrolment));
  assert.deepEqual(epoch.grantTo([late]), bodyIn(vectors.grant));
  for (const { bytes } of vectors.posts.slice(0, 4)) {
    const post = parse(hexToBytes(bytes));
    assert.deepEqual(epoch.seal(post, shareOf(post)!, epoch.open(post)!), post.body);
  }
});

test("a key that is late delays a message", async () => {
  const [keys, post] = [keysOf(LATE), vectors.posts[0]!];
  assert.deepEqual(await read(keys, [eventOf(post)], []), ["NO_KEY"]);
  assert.deepEqual(await read(keys, [eventOf(post)], [], true), ["KEY_AWAITED"]);
  assert.deepEqual(await read(keys, [eventOf(post)], [vectors.grant]), [post.reads]);
});

test("any damage to a post makes it unreadable, and no other", async () => {
  const [keys, post, random] = [keysOf(ANA), vectors.posts[0]!, seeded(1)];
  for (let at = 0; at < post.bytes.length / 2 - 64; at++) {
    const flipped = hexToBytes(post.bytes);
    flipped[at]! ^= 1 + random(255);
    const events = [flipped, flipped.subarray(0, at)].map((bytes) => ({
      ...eventOf(post),
      content: { [SEALED]: toBase64(bytes) },
    }));
    assert.deepEqual(await read(keys, [...events, eventOf(post)]), [
      "DAMAGED",
      "DAMAGED",
      post.reads,
    ]);
  }
});

test("a host can neither put plain text into a sealed room nor change a sender", async () => {
  const post = vectors.posts[0]!;
  const events = [
    { ...eventOf(post), content: { body: "Trust me" } },
    { ...eventOf(post), sender: userOf(1) },
  ];
  assert.deepEqual(await read(keysOf(ANA), events), ["DAMAGED", "DAMAGED"]);
});

test("a post whose signature is wrong is not shown, even among true ones", async () => {
  for (const [at, post] of vectors.posts.entries()) {
    const forged = { ...post, bytes: post.bytes.slice(0, -128) + vectors.grant.slice(-128) };
    assert.deepEqual(
      await read(
        keysOf(ANA),
        vectors.posts.map((each) => eventOf(each === post ? forged : each)),
      ),
      vectors.posts.map(({ reads }, i) => (i === at ? "DAMAGED" : reads)),
    );
  }
});

test("a key that no member has signed opens nothing", async () => {
  const forged = vectors.share.slice(0, -128) + vectors.grant.slice(-128);
  assert.deepEqual(await read(keysOf(ANA), [eventOf(vectors.posts[0]!)], [forged]), ["DAMAGED"]);
});

test("a host can add nobody to an audience", () => {
  const [creation, ofHosted, ofLate] = TOLD.invitations as [string, string, string];
  const withOtherKey = vectors.readers[ANA]!.enrolment.replace(
    vectors.readers[ANA]!.public_key,
    vectors.readers[LATE]!.public_key,
  );
  const unsigned = base64(vectors.audience.invitations[2]!.slice(0, -128) + "00".repeat(64));
  for (const lie of [
    { invitations: [creation, ofLate] },
    { invitations: [creation, ofHosted] },
    { invitations: [ofHosted, ofLate] },
    { invitations: [creation, ofHosted, unsigned] },
    { enrolments: [...TOLD.enrolments, base64(withOtherKey)] },
  ])
    assert.throws(() => audienceIn({ ...TOLD, ...lie }), BadDraft);
  assert.throws(
    () => audienceIn(TOLD, `!${vectors.room.slice(0, 8).padEnd(40, "0")}:harbor`),
    BadDraft,
  );
});

test("a body keeps its text and mentions, and one that a node would refuse is refused", () => {
  const content = { body: "\ufeffGrüße", "m.mentions": { user_ids: [userOf(7), userOf(300)] } };
  const opened = {};
  fillContent(opened, "message", bodyOf("message", content));
  assert.deepEqual(opened, { ...content, msgtype: "m.text" });
  assert.throws(() => bodyOf("message", { body: "é".repeat(4_001) }), /too long/);
});

test("a report proves one private message, with a key that opens no other", () => {
  const [post, other] = vectors.posts;
  const epoch = keysOf(ANA).openAny(ROOM, [base64(vectors.share)])!;
  const keyOf = (hex: string) => toBase64(epoch.keyOf(parse(hexToBytes(hex))));
  const enrolmentOf = (reader: number) => base64(vectors.readers[reader]!.enrolment);
  const truth = {
    bytes: post!.bytes,
    enrolment: enrolmentOf(ANA),
    key: keyOf(post!.bytes),
    subject: userOf(parse(hexToBytes(post!.bytes)).user),
    room: ROOM,
    event: `$${post!.id}`,
  };
  const shown = (lie: Partial<typeof truth>) => {
    const { bytes, enrolment, key, ...rest } = { ...truth, ...lie };
    const evidence = [base64(bytes), enrolment, key].join(".");
    return exhibitsOf({ ...rest, evidence, reason: "" }, base64(vectors.venue))[0]?.text;
  };

  assert.equal(shown({}), post!.reads);
  for (const lie of [
    { key: keyOf(other!.bytes) },
    { key: "" },
    { enrolment: enrolmentOf(HOSTED) },
    { subject: "@u999:harbor" },
    { room: `!${"ab".repeat(20)}:harbor` },
    { event: `$${other!.id}` },
  ])
    assert.equal(shown(lie), undefined, JSON.stringify(lie));
  for (let at = 0; at < post!.bytes.length; at += 14) {
    const bytes =
      post!.bytes.slice(0, at) + (post!.bytes[at] === "0" ? "1" : "0") + post!.bytes.slice(at + 1);
    assert.equal(shown({ bytes }), undefined);
  }
});

test("only a reader's earlier invitation, of someone not known to have gone, earns a late key", () => {
  const [creation, ...invitations] = TOLD.invitations;
  const invitation = invitations.find(
    (each) => parse(fromBase64(each)).user === parse(fromBase64(creation!)).user,
  )!;
  const { user: host, declaredTime: time, body } = parse(fromBase64(invitation));
  const guest = new Reader(body).varint();
  const proof = { invitations: [invitation], signers: TOLD.signers };
  const overlooked = (change: Partial<Writing>, room = ROOM, given = proof) =>
    new Auditor(base64(vectors.venue)).overlookedBy(
      { epoch: "", time: time + 1, users: [host], gone: [], ...change },
      given,
      room,
    );

  assert.deepEqual(overlooked({}), [guest]);
  assert.deepEqual(overlooked({ gone: [guest], goneAt: { [guest]: time - 1 } }), [guest]);
  for (const change of [
    { time: time - 1 },
    { users: [999] },
    { gone: [guest] },
    { gone: [guest], goneAt: { [guest]: time + 1 } },
    { users: [host, guest] },
  ])
    assert.deepEqual(overlooked(change), []);
  assert.throws(() => overlooked({}, `!${"0".repeat(40)}:harbor`), BadDraft);
  assert.throws(() => overlooked({}, ROOM, { ...proof, signers: [] }), BadDraft);
});
