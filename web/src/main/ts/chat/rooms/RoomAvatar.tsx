import { isAnnouncements, type Room } from "../model/Room";
import { Avatar } from "../ui/Avatar";

export function RoomAvatar({ room, size }: { room: Room; size?: "small" | "large" }) {
  const icon = isAnnouncements(room) ? "megaphone" : undefined;
  return (
    <Avatar
      id={room.state.partner.value ?? room.id}
      name={room.state.name.value}
      icon={icon}
      size={size}
    />
  );
}
