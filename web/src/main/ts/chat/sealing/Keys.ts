import { HARBOR } from "../../common/api";
import type { Unreadable } from "../model/events";
import { isFinal, type Request, roomPath } from "../model/requests";
import { parse, type Parsed } from "../roaming/drafts";
import { type DeviceKey, fromBase64 } from "../roaming/signing";
import { type DeviceName, type Enrolled, type OwnDevice, ownDevice, textOf } from "./devices";
import { Epoch, readShare, unlessDamaged } from "./Epoch";
import { Auditor, type Proof } from "./Auditor";

const ASKED_MAX = 64;

/** The id of a post's own key, and the shares that give that to this device. */
type PostKeys = Record<string, { key: string; shares: string[] }>;

type Given = Proof & {
  epochs?: Record<string, { shares: string[]; awaited: boolean }>;
  posts?: PostKeys;
};

const NOTHING: Given = { invitations: [], signers: [] };

/** The epoch keys that this browser has opened. It stores none, since any host has their shares. */
export class Keys {
  readonly auditor: Auditor;
  /** By room and share. */
  private readonly opened = new Map<string, Epoch>();
  /** By room, the devices that are proved to be, or to have been, its members'. */
  readonly members = new Map<string, Enrolled[]>();
  private readonly postKeys: PostKeys = {};
  private own: OwnDevice | undefined;

  constructor(private readonly key: DeviceKey) {
    this.auditor = new Auditor(key.venue);
  }

  get device(): OwnDevice {
    return (this.own ??= ownDevice(this.key));
  }

  /** For each share, its epoch, or why this device lacks that. It learns who `writers` are too. */
  async find(
    send: Request,
    room: string,
    shares: string[],
    writers: DeviceName[] = [],
  ): Promise<Map<string, Epoch | Unreadable>> {
    const found = new Map<string, Epoch | Unreadable>();
    for (const id of shares) found.set(id, this.opened.get(room + id) ?? "key_awaited");
    const lacking = [...found.keys()].filter((id) => found.get(id) === "key_awaited");
    const unknown = new Set(writers.map(textOf));
    for (const each of this.members.get(room) ?? []) unknown.delete(textOf(each));
    const strangers = [...unknown];
    while (lacking.length + strangers.length > 0) {
      const asked = lacking.splice(0, ASKED_MAX);
      const given = await send<Given>("POST", HARBOR + roomPath(room, "keys"), {
        shares: asked,
        writers: strangers.splice(0, ASKED_MAX),
      }).catch((failure): Given | Promise<never> =>
        isFinal(failure) ? NOTHING : Promise.reject(failure),
      );
      // Anyone can seal a secret to this device. With one of its own, a host could forge posts.
      const members = unlessDamaged(() => this.auditor.membersAmong(given, room)) ?? [];
      this.members.set(room, [...new Set([...(this.members.get(room) ?? []), ...members])]);
      Object.assign(this.postKeys, given.posts);
      const isMembers = (share: string) =>
        unlessDamaged(() => this.auditor.signedByOneOf(members, share));
      for (const id of asked) {
        const { shares = [], awaited = true } = given.epochs?.[id] ?? {};
        const epoch = this.openAny(room, shares.filter(isMembers));
        if (epoch) this.opened.set(room + id, epoch);
        found.set(id, epoch ?? (awaited ? "key_awaited" : shares.length ? "damaged" : "no_key"));
      }
    }
    return found;
  }

  /** A post's key, from what `find` gave for its share or else from its author. */
  keyOf(
    room: string,
    id: string,
    post: Parsed,
    epoch: Epoch | Unreadable,
  ): Uint8Array | Unreadable {
    const single = this.postKeys[`$${id}`];
    const key =
      epoch instanceof Epoch
        ? epoch.keyOf(post)
        : (this.openAny(room, single?.shares ?? [])?.secret ?? epoch);
    // An author can make a post that opens under two keys.
    return single && typeof key !== "string" && new Epoch(room, key).id !== single.key
      ? "damaged"
      : key;
  }

  /** The epoch of the first of these events that is a share for this device. */
  openAny(room: string, events: string[]): Epoch | undefined {
    for (const event of events) {
      const share = unlessDamaged(() => readShare(parse(fromBase64(event)).body));
      const epoch = share && Epoch.openedBy(this.device, room, share);
      if (epoch) return epoch;
    }
    return undefined;
  }
}
