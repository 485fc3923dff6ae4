package harbor.room;

import harbor.room.event.Enrolment;
import harbor.room.identity.DeviceId;
import harbor.room.identity.VerifyingKey;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The keys of each badge's last two devices. Validating a key that was read from the store would
 * double the cost of a check. Badges are numbered in a row, so pages of an array do as well as a
 * map, and a simulation can afford them for each node.
 */
final class RecentKeys {
  private static final int PAGE_BADGES = 16;

  private static final class Page {
    final int[] tags = new int[2 * PAGE_BADGES];
    final @Nullable VerifyingKey[] keys = new VerifyingKey[2 * PAGE_BADGES];
  }

  private @Nullable Page[] pages = new Page[0];

  @Nullable VerifyingKey of(DeviceId device) {
    int badge = device.user().number();
    Page page = badge / PAGE_BADGES < pages.length ? pages[badge / PAGE_BADGES] : null;
    if (page == null) return null;
    int slot = 2 * (badge % PAGE_BADGES);
    for (int i = slot; i < slot + 2; i++) if (page.tags[i] == device.tag()) return page.keys[i];
    return null;
  }

  /** For an enrolment that is stored, or about to be. */
  void add(Enrolment enrolment) {
    int badge = enrolment.device().user().number();
    int number = badge / PAGE_BADGES;
    if (number >= pages.length) pages = Arrays.copyOf(pages, number + number / 4 + 1);
    Page page = pages[number];
    if (page == null) page = new Page();
    pages[number] = page;
    int slot = 2 * (badge % PAGE_BADGES);
    page.tags[slot + 1] = page.tags[slot];
    page.keys[slot + 1] = page.keys[slot];
    page.tags[slot] = enrolment.device().tag();
    page.keys[slot] = enrolment.deviceKey();
  }
}
