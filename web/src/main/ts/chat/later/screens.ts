/**
 * The screens that nobody needs in order to sign in, read and write. They are built into a file of
 * their own, with whatever only they use. The rest of the app reaches them through `./later`.
 */
// This makes the bundler keep all of the app in the one file that both parts share.
import "../main";

export { DeleteDialog, MessageMenu } from "../conversation/MessageMenu";
export { RestorableNote } from "../conversation/RestorableNote";
export { SendFile } from "../files/SendFile";
export { MemberCard } from "../members/MemberCard";
export { RoomDetails } from "../members/RoomDetails";
export { VenueBan } from "../members/VenueBan";
export { Notices } from "../notices/Notices";
export { UrgentReach } from "../notices/UrgentReach";
export { People } from "../people/People";
export { Programme } from "../programme/Programme";
export { ReportDialog } from "../reports/ReportDialog";
export { Reports } from "../reports/Reports";
export { NewRoom } from "../rooms/NewRoom";
export { Search } from "../rooms/Search";
export { WhoCanRead } from "../sealing/WhoCanRead";
export { Settings } from "../shell/Settings";
export { UrgentForm } from "../shell/UrgentForm";
export { NewPoll } from "../stage/NewPoll";
export { StagePane } from "../stage/StagePane";
