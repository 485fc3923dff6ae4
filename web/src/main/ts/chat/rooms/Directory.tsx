import { useSignal } from "@preact/signals";
import { useEffect } from "preact/hooks";
import { roomPath } from "../model/requests";
import type { Session } from "../model/Session";
import { Bar, Blank } from "../ui/Pane";
import { hrefOf, replaceRoute } from "../ui/route";
import { ActionButton } from "../ui/ActionButton";
import { Avatar } from "../ui/Avatar";
import { Icon } from "../ui/Icon";
import { SearchBox } from "../ui/SearchBox";
import { counted } from "../ui/words";
import { NewRoom } from "./NewRoom";
import { venueSetting } from "./order";
import { RoomAvatar } from "./RoomAvatar";

interface Listing {
  room_id: string;
  name?: string;
  topic?: string;
  num_joined_members: number;
  "chat.harbor.official": boolean;
}

interface Listings {
  chunk: Listing[];
  next_batch?: string;
}

/** No sync tells of a room that the user is not in, and they keep coming during a catch-up. */
const REFRESH_MILLIS = 5_000;
const SUGGESTED_MAX = 3;

/** The rooms that anyone may join. */
export function Directory({ session }: { session: Session }) {
  const term = useSignal("");
  const creating = useSignal(false);
  const found = useListings(session, term.value);
  return (
    <section class="pane">
      <Bar>
        <h1>Browse rooms</h1>
        <button type="button" class="pill" onClick={() => (creating.value = true)}>
          New room
        </button>
      </Bar>
      <div class="scroll">
        <div class="column">
          <SearchBox label="Find a room" term={term} />
          <ul class="rows">
            {found?.chunk.map((listing) => (
              <Row key={listing.room_id} session={session} listing={listing} />
            ))}
          </ul>
          {found?.next_batch && <p class="footnote">There are more. Type a name to find them.</p>}
          {found?.chunk.length === 0 && (
            <Blank icon="compass" title="No rooms found">
              <p>A room is listed once word of it has reached this device.</p>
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
  const others = (found: Listings | undefined) =>
    (found?.chunk ?? []).filter(
      (each) =>
        each["chat.harbor.official"] && session.room(each.room_id)?.membership.value !== "join",
    );
  // Someone may stay here for days, so the list is not refreshed once it has anything.
  const found = useListings(session, "", (listings) => others(listings).length > 0);
  return (
    <section class="welcome" aria-label="Welcome">
      <h2 dir="auto">Welcome to {venueSetting(session, "event") ?? "Harbor"}</h2>
      <p class="quiet">
        This room is for the organisers’ news. To talk, join another.{" "}
        <a href={hrefOf("browse")}>See all rooms</a>
      </p>
      <ul class="rows">
        {others(found)
          .slice(0, SUGGESTED_MAX)
          .map((listing) => (
            <Row key={listing.room_id} session={session} listing={listing} />
          ))}
      </ul>
    </section>
  );
}

function useListings(
  session: Session,
  term: string,
  isEnough = (_: Listings) => false,
): Listings | undefined {
  const found = useSignal<Listings | undefined>(undefined);
  useEffect(() => {
    let wanted = true;
    const load = () =>
      session
        .request<Listings>("POST", "/publicRooms", { filter: { generic_search_term: term.trim() } })
        .then(
          (answer) => wanted && (found.value = answer),
          // The line of reach says so, and the next round tries again.
          () => {},
        );
    void load();
    const timer = setInterval(
      () => (found.value && isEnough(found.value)) || load(),
      REFRESH_MILLIS,
    );
    return () => {
      wanted = false;
      clearInterval(timer);
    };
  }, [term]);
  return found.value;
}

function Row({ session, listing }: { session: Session; listing: Listing }) {
  const { room_id: id, topic } = listing;
  const name = listing.name || "Unnamed room";
  const room = session.room(id);
  const join = async () => {
    await session.request("POST", roomPath(id, "join"), {});
    replaceRoute(hrefOf("room", id));
  };
  return (
    <li class="row">
      {room?.membership.value === "join" ? (
        <RoomAvatar room={room} />
      ) : (
        <Avatar id={id} name={name} />
      )}
      <span class="lines">
        <bdi class="name">{name}</bdi>
        <span class="preview">
          {/* Before anything that the room's maker wrote, so that it cannot be imitated. */}
          {listing["chat.harbor.official"] && (
            <span class="official">
              <Icon name="shield" size={14} /> Official ·{" "}
            </span>
          )}
          {[counted(listing.num_joined_members, "member"), topic].filter(Boolean).join(" · ")}
        </span>
      </span>
      {room?.membership.value === "join" ? (
        <a class="pill" href={hrefOf("room", id)} aria-label={`Open ${name}`}>
          Open
        </a>
      ) : (
        <ActionButton class="pill primary" label={`Join ${name}`} act={join}>
          Join
        </ActionButton>
      )}
    </li>
  );
}
