// matrix-js-sdk hosts a room, answers its guest, and then bans it. Lines with "> " are for the test.
// Usage: node host.js URL USER PASSWORD_FILE
import { readFileSync } from "node:fs";
import "./webcrypto.js";
import { createClient } from "matrix-js-sdk";
import { logger } from "matrix-js-sdk/lib/logger.js";

logger.setLevel("warn");
const [baseUrl, user, passwordFile] = process.argv.slice(2);
const tell = (fact) => console.log(`> ${fact}`);

const login = await createClient({ baseUrl }).loginRequest({
  type: "m.login.password",
  identifier: { type: "m.id.user", user },
  password: readFileSync(passwordFile, "utf8").trim(),
});
const client = createClient({
  baseUrl,
  userId: login.user_id,
  deviceId: login.device_id,
  accessToken: login.access_token,
});

/** Waits until the SDK's own model, kept by its syncs, gives an answer. */
async function until(look) {
  while (!look()) await new Promise((resolve) => client.once("sync", resolve));
  return look();
}

await client.startClient();
const { room_id: roomId } = await client.createRoom({ name: "Hallway", visibility: "public" });
const room = await until(() => client.getRoom(roomId));
const messages = () =>
  room.getLiveTimeline().getEvents().filter((event) => event.getType() === "m.room.message");
const heard = (text) => until(() => messages().find((event) => event.getContent().body === text));
await client.sendTextMessage(roomId, "Welcome");
tell(roomId);

const question = await heard("Where is lunch?");
tell(`${room.getMember(question.getSender()).name} asks in ${room.name}`);
await client.setRoomTopic(roomId, "Lunch");
await client.sendMessage(roomId, {
  msgtype: "m.text",
  body: "In hall B",
  "m.relates_to": { "m.in_reply_to": { event_id: question.getId() } },
});

await heard("Thanks");
await client.ban(roomId, question.getSender());
await until(() => room.getMember(question.getSender()).membership === "ban");
tell(messages().map((event) => `${event.getId()} ${event.getContent().body}`).join(", "));
process.exit(0);
