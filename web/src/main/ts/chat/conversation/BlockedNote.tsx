import { t } from "../../common/i18n";
import type { Room } from "../model/Room";
import { Icon } from "../ui/Icon";

/** Above a direct conversation with someone whom the user has blocked. */
export function BlockedNote({ room }: { room: Room }) {
  const { blocked } = room.session;
  const partner = room.state.partner.value;
  if (!partner || !room.mayPost.value || !blocked.has(partner)) return null;
  return (
    <p class="privacy-note warning" role="status">
      <Icon name="ban" size={16} />
      <span>
        {t(
          "You have blocked this person. They can read what you write, but you will not see their answers.",
        )}
      </span>
      <button type="button" class="pill" onClick={() => blocked.unblock(partner)}>
        {t("Unblock")}
      </button>
    </p>
  );
}
