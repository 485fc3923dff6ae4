import { signal, useSignal } from "@preact/signals";
import { rich, t } from "../../common/i18n";
import { Conversation } from "../conversation/Conversation";
import { roomPath } from "../model/requests";
import { isAnnouncements, type Room } from "../model/Room";
import type { Session } from "../model/Session";
import { aboutEncryption, PrivacyNotes } from "../sealing/Privacy";
import { Bar, Blank, IconLink } from "../ui/Pane";
import { hrefOf, replaceRoute } from "../ui/route";
import { ActionButton } from "../ui/ActionButton";
import { Welcome } from "../rooms/Directory";
import { audienceOf } from "../rooms/audience";
import { listedRooms } from "../rooms/order";
import { useListings } from "../rooms/useListings";
import { RoomAvatar } from "../rooms/RoomAvatar";
import { GuestMark } from "../members/GuestMark";
import { StaffMark } from "../members/StaffMark";
import { OfficialJoin } from "./OfficialJoin";
import { UrgentButton } from "./Urgent";
import { ReportDialog, RoomDetails, Search, StagePane } from "../later/later";
import { BlockedNote } from "../conversation/BlockedNote";
import { Reported } from "../reports/Reported";

const roomForThree = matchMedia("(min-width: 1120px)");
const wide = signal(roomForThree.matches);
roomForThree.addEventListener("change", () => (wide.value = roomForThree.matches));

interface Props {
  session: Session;
  id: string;
  /** What follows the room in the address. */
  rest: string[];
}

/** A room's conversation, with its members, its questions or its search beside it if the screen allows. */
export function RoomPane({ session, id, rest: [part, detail] }: Props) {
  const room = session.room(id);
  if (!room || room.membership.value === "invite") return <Doorstep session={session} id={id} />;
  const aside =
    room.membership.value === "join" &&
    ((part === "members" && <RoomDetails room={room} />) ||
      (part === "stage" && <StagePane room={room} talkId={detail} />) ||
      (part === "search" && <Search session={session} room={room} />));
  return (
    <>
      <OfficialJoin room={room} />
      {(!aside || wide.value) && (
        <section class="pane">
          <Heading room={room} />
          {isAnnouncements(room) && listedRooms(session).present.length === 1 && (
            <Welcome session={session} />
          )}
          <PrivacyNotes room={room} />
          <BlockedNote room={room} />
          {room.reporter.value === session.user && <Reported room={room} />}
          <Conversation room={room} focus={part === "event" ? detail : undefined} />
        </section>
      )}
      {aside}
    </>
  );
}

function Heading({ room }: { room: Room }) {
  const { name, topic, joinRule, partner } = room.state;
  const joined = room.membership.value === "join";
  return (
    <Bar>
      <RoomAvatar room={room} size="small" />
      <div class="lines">
        <h1 dir="auto">{name.value}</h1>
        {joined && (
          <p class="preview parts">
            <span>
              {partner.value ? t("Direct message") : audienceOf(room)}
              {topic.value && " · "}
            </span>
            {topic.value && <bdi>{topic.value}</bdi>}
          </p>
        )}
      </div>
      {room.membership.value === "leave" && joinRule.value === "public" && (
        <ActionButton
          class="pill primary"
          act={() => room.session.request("POST", roomPath(room.id, "join"), {})}
        >
          {t("Join")}
        </ActionButton>
      )}
      {joined && !isAnnouncements(room) && !partner.value && !room.readers.isSealed.value && (
        <IconLink
          icon="votes"
          label={t("Questions and polls")}
          href={hrefOf("room", room.id, "stage")}
        />
      )}
      <UrgentButton room={room} />
      {joined && (
        <IconLink
          icon="search"
          label={t("Search this room")}
          href={hrefOf("room", room.id, "search")}
        />
      )}
      {joined && (
        <IconLink icon="people" label={t("Members")} href={hrefOf("room", room.id, "members")} />
      )}
    </Bar>
  );
}

/** For an invitation, or a link to a room that the user has never been in. */
function Doorstep({ session, id }: { session: Session; id: string }) {
  const invited = session.room(id)?.state;
  // An invitation names two members: the user, and whoever sent it.
  const host = [...(invited?.members.value.values() ?? [])].find(
    ({ user }) => user !== session.user,
  );
  // Anyone may read the name of a public room, as one from a sign on a door is.
  const listing = useListings(session, id, (found) => !!invited || found.length > 0).listings?.find(
    (each) => each.room_id === id,
  );
  const name = listing?.name;
  const inviter = host && (
    <>
      <bdi>{host.name}</bdi> {host.staff && <StaffMark />}
      {host.visitor && <GuestMark />}
    </>
  );
  const isReporting = useSignal(false);
  const ask = (deed: string) => session.request("POST", roomPath(id, deed), {});
  return (
    <section class="pane">
      <Bar>
        <h1 dir="auto">{invited?.name.value ?? name ?? t("Room")}</h1>
      </Bar>
      <Blank
        icon={invited ? "invite" : "compass"}
        title={invited ? t("You are invited") : t("You are not in this room")}
      >
        {invited && host && (
          <p>
            {invited.partner.value
              ? rich("{name} invites you to a direct conversation.", { name: inviter })
              : rich("{name} invites you to {room}.", { name: inviter, room: invited.name.value })}
          </p>
        )}
        {invited?.topic.value && <p dir="auto">{invited.topic.value}</p>}
        {invited && <p class="quiet">{aboutEncryption(session.readersOf(id).isSealed.value)}</p>}
        <div class="sheet-buttons">
          {invited && (
            <ActionButton act={() => ask("leave").then(() => replaceRoute(hrefOf()))}>
              {t("Decline")}
            </ActionButton>
          )}
          <ActionButton class="primary" act={() => ask("join")}>
            {invited ? t("Accept") : t("Join")}
          </ActionButton>
        </div>
        {host && (
          <div class="sheet-buttons">
            {!host.staff && (
              <ActionButton
                act={async () => {
                  session.blocked.block(host.user);
                  replaceRoute(hrefOf());
                }}
              >
                {t("Block")}
              </ActionButton>
            )}
            <button type="button" onClick={() => (isReporting.value = true)}>
              {t("Report", {}, "verb")}
            </button>
          </div>
        )}
        {host && isReporting.value && (
          <ReportDialog
            room={session.room(id)!}
            user={host.user}
            onClose={() => (isReporting.value = false)}
          />
        )}
      </Blank>
    </section>
  );
}
