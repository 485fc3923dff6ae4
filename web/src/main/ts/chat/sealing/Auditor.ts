import { expect, idOfSigned, parse, type Parsed, Reader } from "../roaming/drafts";
import { hexOf, numberOf } from "../roaming/intents";
import type { NeedsPage } from "../roaming/needs";
import { fromBase64, SIGNATURE_BYTES, statement, verify } from "../roaming/signing";
import { type Enrolled, isSameDevice, readEnrolment } from "./devices";
import type { Audience } from "./Epoch";

/** The creation, invitations that lead on from it, and the enrolments of whoever signed anything. */
export interface Proof {
  invitations: string[];
  signers: string[];
}

/** A host's answer to `audience`: see docs/client-api.md. Events are in base64url. */
export interface Told extends Proof, NeedsPage {
  unchanged?: boolean;
  digest: string;
  enrolments: string[];
  invited: string[];
  revoked: string[];
  /** All who have ever left or been removed. */
  gone?: string[];
  /** For each of them, the time of the last such event in the room's order. */
  gone_at?: Record<string, number>;
  /** For each member who is banned from the venue, or whose badge is revoked, that event. */
  sanctions?: Record<string, string>;
  /** The ids of the enrolments and invitations that it rests on. */
  grounds?: string[];
  /** Whether the host lacks any of the `grounds` that the question named. */
  lacks_grounds?: boolean;
  /** With that: whether it has all that is at home, so that waiting would not help. */
  caught_up?: boolean;
  /** Whether the epoch of the question's `last_share` is still good, once the grants are signed. */
  lasts?: boolean;
  obstacle?: string;
  epochs: string[][];
  grants: ({ source: string; follows: string; post?: string; enrolments: string[] } & Proof)[];
}

/** What this browser knew when it first wrote under an epoch. No later host has a say in it. */
export interface Writing {
  epoch: string;
  /** Of the epoch's last share, in the room's order. */
  time: number;
  users: number[];
  gone: number[];
  /** When each of them last went. An earlier release did not note that. */
  goneAt?: Record<number, number>;
}

/** For each user whom a proof invites, the inviter. It checks no signature. */
export function invitersIn({ invitations }: Proof): Map<number, number> {
  const events = invitations.map((text) => parse(fromBase64(text)));
  return new Map(
    events
      .filter(({ kind }) => kind === "invite")
      .map(({ user, body }) => [new Reader(body).varint(), user]),
  );
}

/** Checks the signatures in what a host tells of a sealed room, so that it can slip nobody in. */
export class Auditor {
  private readonly devices = new Map<string, Enrolled>();
  private readonly verified = new Set<string>();

  constructor(readonly venue: string) {}

  readonly genuine = (enrolment: string): Enrolled => {
    const device = this.devices.get(enrolment) ?? readEnrolment(enrolment, fromBase64(this.venue));
    this.devices.set(enrolment, device);
    return device;
  };

  /** The signers who are, or once were, in the room. */
  membersAmong(proof: Proof, room: string): Enrolled[] {
    const admitted = this.admittedBy(proof, room);
    return proof.signers.map(this.genuine).filter(({ user }) => admitted.has(user));
  }

  private admittedBy(proof: Proof, room: string): Set<number> {
    const signers = proof.signers.map(this.genuine);
    const admitted = new Set<number>();
    for (const text of proof.invitations) {
      const event = this.signedByOneOf(signers, text);
      if (event?.kind === "create") {
        expect(idOfSigned(fromBase64(text)) === hexOf(room), "room");
        admitted.add(event.user);
      } else {
        expect(event?.kind === "invite" && admitted.has(event.user), "invitation");
        expect(hexOf(room).startsWith(event.roomPrefix), "room");
        admitted.add(new Reader(event.body).varint());
      }
    }
    return admitted;
  }

  /** Throws unless invitations lead from the room's creator to the user of each device. */
  audienceIn(told: Told, room: string): Audience {
    const admitted = this.admittedBy(told, room);
    const devices = told.enrolments.map(this.genuine);
    const invited = told.invited.map(numberOf);
    const users = [...invited, ...devices.map(({ user }) => user)];
    expect(
      users.every((user) => admitted.has(user)),
      "members",
    );
    expect(/^[0-9a-f]{40}$/.test(told.digest), "digest");
    return { digest: told.digest, invited, devices };
  }

  /** Those who were invited before an epoch, by someone who was to have it, and yet were left out. */
  overlookedBy({ time, users, gone, goneAt }: Writing, proof: Proof, room: string): number[] {
    const signers = proof.signers.map(this.genuine);
    const found: number[] = [];
    for (const text of proof.invitations) {
      const event = this.signedByOneOf(signers, text);
      expect(event?.kind === "invite" && hexOf(room).startsWith(event.roomPrefix), "invitation");
      const guest = new Reader(event.body).varint();
      const isByReader = users.includes(event.user) || found.includes(event.user);
      const isSpent = gone.includes(guest) && event.declaredTime <= (goneAt?.[guest] ?? Infinity);
      if (isByReader && event.declaredTime <= time && !users.includes(guest) && !isSpent)
        found.push(guest);
    }
    return found;
  }

  signedByOneOf(devices: Enrolled[], text: string): Parsed | undefined {
    const bytes = fromBase64(text);
    const event = parse(bytes);
    const isBy = ({ signingKey }: Enrolled) =>
      this.verified.has(text) ||
      verify(
        bytes.subarray(-SIGNATURE_BYTES),
        statement("event", fromBase64(this.venue), event.signedContent),
        signingKey,
      );
    if (!devices.some((each) => isSameDevice(each, event) && isBy(each))) return undefined;
    this.verified.add(text);
    return event;
  }
}
