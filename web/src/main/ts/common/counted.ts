/** "1 member", "3,000 members". For the staff's pages, which are in English only. */
export const counted = (count: number, noun: string) =>
  `${count.toLocaleString("en")} ${noun}${count === 1 ? "" : "s"}`;
