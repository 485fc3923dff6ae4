import type { Room } from "../model/Room";

export const mayBanFromVenue = ({ session, state }: Room, user: string) =>
  state.roll.isStaff(session.user) && !state.roll.isStaff(user);
