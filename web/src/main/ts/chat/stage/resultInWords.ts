import { sentences, t } from "../../common/i18n";
import type { Poll, Result } from "./polls";

/** What a phone and a hall's screen both say below a poll. */
export const resultInWords = (
  { max, hidden }: Omit<Poll, "talk">,
  { voters, closed, drift }: Result,
) =>
  sentences(
    t("{count, plural, one {# vote} other {# votes}}.", { count: voters }),
    closed && t("The poll is closed."),
    !closed && max > 1 && t("Choose up to {max, number}.", { max }),
    !closed && hidden && t("The result is hidden until the poll is closed."),
    drift === "late" && t("Votes that arrived late have changed the result."),
    drift === "missing" && t("Some votes that were counted at the close are missing here."),
  );
