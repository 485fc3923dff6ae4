/**
 * The screens that nobody needs in order to sign in, read and write. They are built into a file of
 * their own, with whatever only they use. The rest of the app reaches them through `./later`.
 */
// This makes the bundler keep all of the app in the one file that both parts share.
import "../main";

export { MemberCard } from "../members/MemberCard";
export { RoomDetails } from "../members/RoomDetails";
export { VenueBan } from "../members/VenueBan";
export { People } from "../people/People";
export { ReportDialog } from "../reports/ReportDialog";
export { Reports } from "../reports/Reports";
export { NewRoom } from "../rooms/NewRoom";
export { Search } from "../rooms/Search";
export { Votes } from "../rooms/Votes";
export { Settings } from "../shell/Settings";
export { Projector } from "../stage/Projector";
