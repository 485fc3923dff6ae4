import { t } from "../../common/i18n";
import type { Status } from "../model/events";
import type { IconName } from "../ui/Icon";

/** One thing that is in reach, or is not. */
export interface Sight {
  icon: IconName;
  present: boolean;
  brief: string;
  meaning: string;
}

/** Whether the node has nobody to pass a message to. A gateway is no company for itself. */
export const isCutOff = (status: Status) => status.neighbours === 0 && !status.online;

/** What the status means for the user. A hosted user is told what the host can reach. */
export function sightsIn(status: Status, otherGuests = 0): Sight[] {
  if (status.role !== "home")
    return [neighbours(status, otherGuests), gateway(status), internet(status)];
  return [
    {
      icon: "globe",
      present: true,
      brief: t("Home server"),
      meaning: t("You are connected to the conference's home server."),
    },
    {
      icon: "gateway",
      present: status.gateway_near,
      brief: status.gateway_near ? t("Venue connected") : t("Venue out of reach"),
      meaning: status.gateway_near
        ? t("A gateway at the venue is connected to it.")
        : t("No gateway is connected. What you write gets to the venue when one is."),
    },
  ];
}

/** Browsers at the same gateway are near too, although the mesh does not see them. */
function neighbours(status: Status, otherGuests: number): Sight {
  // The node counts the home server too, which is not near.
  const count = Math.max(0, status.neighbours - Number(status.online)) + otherGuests;
  return {
    icon: "people",
    present: count > 0,
    brief: count > 0 ? t("{count, number} nearby", { count }) : t("Nobody nearby"),
    meaning:
      count > 0
        ? t(
            "{count, plural, one {# other device} other {# other devices}} can be heard. Devices pass messages on for each other.",
            { count },
          )
        : t(
            "No other device can be heard. You can still write: it is passed on as soon as there is a way.",
          ),
  };
}

function gateway(status: Status): Sight {
  const present = status.gateway_near || status.role === "gateway";
  return {
    icon: "gateway",
    present,
    brief: present ? t("Gateway") : t("No gateway"),
    meaning: present
      ? t("One of the organisers' gateways is in reach. They join the halls to the home server.")
      : t("No gateway can be heard directly. Messages may still get to one from phone to phone."),
  };
}

function internet({ online, neighbour_online }: Status): Sight {
  const present = online || neighbour_online;
  return {
    icon: "globe",
    present,
    brief: present ? t("Internet") : t("No internet"),
    meaning: present
      ? online
        ? t("The home server is in reach, and so are people at home.")
        : t("The home server is in reach through a device nearby, and so are people at home.")
      : t(
          "No way to the home server is known from here. People at home get your messages once there is one.",
        ),
  };
}
