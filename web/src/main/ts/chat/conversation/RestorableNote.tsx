import { useSignal } from "@preact/signals";
import { rich, t } from "../../common/i18n";
import { declinedIn, mayRestore, restorable, restore } from "../model/restorable";
import type { Room } from "../model/Room";
import { ActionButton } from "../ui/ActionButton";
import { Dialog } from "../ui/Dialog";
import { Icon } from "../ui/Icon";
import type { Talk } from "./Restorable";
import { clockOf } from "./words";

const DECLINED_MAX = 1_000;

interface Props {
  room: Room;
  all: Talk[];
  ask(): Promise<void>;
}

export const RestorableNote = (props: Props) =>
  mayRestore(props.room) ? <Offer {...props} /> : <Wait all={props.all} />;

/** Tells its author. */
function Wait({ all }: { all: Talk[] }) {
  const count = countOf(all);
  return (
    <p class="restorable" role="status">
      <Icon name="clock" size={18} />
      <span>
        {hasMessage(all)
          ? t(
              "{count, plural, one {A message of yours waits for a moderator to restore it. You wrote it} other {# messages of yours wait for a moderator to restore them. You wrote them}} while you could still post, but out of reach of whoever changed that.",
              { count },
            )
          : t(
              "{count, plural, one {A change of yours waits for a moderator to restore it. You wrote it} other {# changes of yours wait for a moderator to restore them. You wrote them}} while you could still post, but out of reach of whoever changed that.",
              { count },
            )}
      </span>
    </p>
  );
}

function Offer({ room, all, ask }: Props) {
  const reviewing = useSignal(false);
  const declined = useSignal(declinedIn(room));
  const open = all.filter((each) => !declined.value.includes(each.event_id));
  if (open.length === 0) return null;
  const bringBack = async (some: Talk[]) => {
    // Without its author's deletions, a message could show that they had taken back.
    const authors = new Set(some.map((each) => each.sender));
    const deletions = all.filter((each) => each.kind === "redaction" && authors.has(each.sender));
    await restore(room, [...new Set([...deletions, ...some].map((each) => each.event_id))]);
    await ask();
  };
  const decline = () => {
    declined.value = [...declined.value, ...open.map((each) => each.event_id)].slice(-DECLINED_MAX);
    room.shelf.put("not restored", declined.value);
    reviewing.value = false;
    restorable.value = { ...restorable.value };
  };
  const names = [...new Set(open.map((each) => room.state.nameOf(each.sender)))];
  const [count, name] = [
    countOf(open),
    names.length > 1 ? t("{name} and others", { name: names[0] }) : names[0],
  ];
  return (
    <div class="restorable">
      <button type="button" class="quote-link" onClick={() => (reviewing.value = true)}>
        {hasMessage(open)
          ? rich(
              "{count, plural, one {A message} other {# messages}} from {name} came too late to count.",
              { count, name },
            )
          : rich(
              "{count, plural, one {A change} other {# changes}} from {name} came too late to count.",
              { count, name },
            )}{" "}
        <u>{t("Read first")}</u>
      </button>
      <ActionButton class="pill" act={() => bringBack(open)}>
        {t("Restore")}
      </ActionButton>
      {reviewing.value && (
        <Dialog title={t("Restore these?")} onClose={() => (reviewing.value = false)}>
          <p class="quiet">
            {t(
              "By their times, they were written before their authors lost the right to post here. A time can be false. What you restore is labelled, and notifies nobody.",
            )}
          </p>
          <ul class="rows restorable-list">
            {open.map((each) => (
              <li key={each.event_id}>
                <p>
                  <strong>
                    <bdi>{room.state.nameOf(each.sender)}</bdi>
                  </strong>{" "}
                  <time class="quiet">{clockOf(each.origin_server_ts)}</time>
                  <span dir="auto">{wordsOf(each)}</span>
                </p>
                <ActionButton class="pill" act={() => bringBack([each])}>
                  {t("Restore")}
                </ActionButton>
              </li>
            ))}
          </ul>
          <button type="button" class="action" onClick={decline}>
            {t("Leave them withdrawn")}
          </button>
        </Dialog>
      )}
    </div>
  );
}

const countOf = (all: Talk[]) => all.filter((each) => each.kind === "message").length || all.length;

const hasMessage = (all: Talk[]) => all.some((each) => each.kind === "message");

function wordsOf({ kind, body }: Talk): string {
  if (kind === "redaction") return t("A deletion of their own");
  if (body === undefined) return t("Deleted");
  if (kind === "message") return body;
  return kind === "edit"
    ? t("An edit: {text}", { text: body })
    : t("A reaction: {emoji}", { emoji: body });
}
