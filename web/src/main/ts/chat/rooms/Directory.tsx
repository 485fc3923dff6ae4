import { useSignal } from "@preact/signals";
import { t } from "../../common/i18n";
import { roomPath } from "../model/requests";
import { roomName } from "../model/RoomState";
import type { Session } from "../model/Session";
import { Bar, Blank } from "../ui/Pane";
import { hrefOf, replaceRoute } from "../ui/route";
import { ActionButton } from "../ui/ActionButton";
import { Avatar } from "../ui/Avatar";
import { Icon, IconButton } from "../ui/Icon";
import { SearchBox } from "../ui/SearchBox";
import { audienceOfSize } from "./audience";
import { venueSetting } from "./order";
import { RoomAvatar } from "./RoomAvatar";
import { type Listing, useListings } from "./useListings";
import { NewRoom } from "../later/later";

const SUGGESTED_MAX = 3;

/** The rooms that anyone may join. */
export function Directory({ session }: { session: Session }) {
  const term = useSignal("");
  const creating = useSignal(false);
  const { listings, showMore, hasFailed, searching, incomplete } = useListings(session, term.value);
  return (
    <section class="pane">
      <Bar>
        <h1>{t("Browse rooms")}</h1>
        <button type="button" class="pill" onClick={() => (creating.value = true)}>
          {t("New room")}
        </button>
      </Bar>
      <div class="scroll">
        <div class="column">
          <SearchBox label={t("Find a room")} term={term} />
          {hasFailed && (
            <p class="footnote" role="status">
              {t("Harbor cannot be reached just now.")}{" "}
              {listings?.length
                ? t("This is the list from before.")
                : t("The rooms show once it can.")}
            </p>
          )}
          {incomplete && (
            <p class="footnote" role="status">
              {t("No gateway is in reach. These are the rooms that phones nearby know of.")}
            </p>
          )}
          <ul class="rows">
            {listings?.map((listing) => (
              <Row key={listing.room_id} session={session} listing={listing} />
            ))}
          </ul>

          {searching && (
            <p class="footnote" role="status">
              {t("Looking for rooms…")}
            </p>
          )}
          {showMore && (
            <p class="footnote">
              <button type="button" class="pill" onClick={showMore}>
                {t("Show more rooms")}
              </button>
            </p>
          )}
          {listings?.length === 0 && !hasFailed && !showMore && !searching && (
            <Blank icon="compass" title={t("No rooms found")}>
              <p>{t("Try other words of its name or topic, or make the room yourself.")}</p>
            </Blank>
          )}
        </div>
      </div>
      {creating.value && <NewRoom session={session} onClose={() => (creating.value = false)} />}
    </section>
  );
}

/** Leads someone who is only in the announcements to the rooms where people talk. */
export function Welcome({ session }: { session: Session }) {
  const isDismissed = useSignal(session.shelf.get<boolean>("welcomed"));
  const dismiss = () => session.shelf.put("welcomed", (isDismissed.value = true));
  return isDismissed.value ? null : <Suggestions session={session} onDismiss={dismiss} />;
}

function Suggestions({ session, onDismiss }: { session: Session; onDismiss(): void }) {
  const others = (found: Listing[] = []) =>
    found.filter(
      (each) =>
        each["chat.harbor.official"] && session.room(each.room_id)?.membership.value !== "join",
    );
  // Someone may stay here for days, so the list is not refreshed once it has anything.
  const { listings } = useListings(session, "", (found) => others(found).length > 0);
  return (
    <section class="welcome" aria-label={t("Welcome")}>
      <h2>{t("Welcome to {event}", { event: venueSetting(session, "event") ?? "Harbor" })}</h2>
      <IconButton icon="close" label={t("Dismiss the welcome")} onClick={onDismiss} />
      <p class="quiet">
        {t("This room is for the organisers’ news. To talk, join another.")}{" "}
        <a href={hrefOf("browse")}>{t("See all rooms")}</a>
      </p>
      <ul class="rows">
        {others(listings)
          .slice(0, SUGGESTED_MAX)
          .map((listing) => (
            <Row key={listing.room_id} session={session} listing={listing} />
          ))}
      </ul>
    </section>
  );
}

function Row({ session, listing }: { session: Session; listing: Listing }) {
  const { room_id: id, topic } = listing;
  const name = roomName(listing.name);
  const people = listing.num_joined_members - Number(listing["chat.harbor.by_venue"] === true);
  const audience = audienceOfSize(listing["chat.harbor.announcements"] ? undefined : people);
  const room = session.room(id);
  const join = async () => {
    await session.request("POST", roomPath(id, "join"), {});
    replaceRoute(hrefOf("room", id));
  };
  return (
    <li class="row listing">
      {room?.membership.value === "join" ? (
        <RoomAvatar room={room} />
      ) : (
        <Avatar id={id} name={name} />
      )}
      <span class="lines">
        <bdi class="name">{name}</bdi>
        <span class="preview parts">
          {/* Before anything that the room's maker wrote, so that it cannot be imitated. */}
          {listing["chat.harbor.official"] && (
            <span class="official">
              <Icon name="shield" size={14} /> {t("Official")} ·{" "}
            </span>
          )}
          <span>
            {audience}
            {topic && " · "}
          </span>
          {topic && <bdi>{topic}</bdi>}
        </span>
      </span>
      {room?.membership.value === "join" ? (
        <a class="pill" href={hrefOf("room", id)} aria-label={t("Open {name}", { name })}>
          {t("Open")}
        </a>
      ) : (
        <ActionButton class="pill primary" label={t("Join {name}", { name })} act={join}>
          {t("Join")}
        </ActionButton>
      )}
    </li>
  );
}
