import { signal } from "@preact/signals";
import { call, Refusal } from "../common/api";

export interface MeshNode {
  name: string;
  role: "phone" | "gateway" | "home";
  cells: string[];
  away: boolean;
  address: string;
  token: string;
}

/** The nodes that show exactly the same. */
export interface History {
  messages: number;
  nodes: string[];
}

export interface State {
  lobby: string;
  switches: { internet: boolean; foyer: boolean; chatter: boolean };
  /** The home servers besides the first, and whether each runs. */
  homes: Record<string, boolean>;
  /** A badge's link to the last home server. */
  guest: string;
  nodes: MeshNode[];
  histories: History[];
  /** Nodes that a path joins agree, so nothing is on its way. */
  settled: boolean;
}

const POLL_MILLIS = 700;
const token = location.hash.replace("#key=", "");

export const state = signal<State | undefined>(undefined);
export const ending = signal("");
export const problem = signal("");

export const titled = (name: string) => name.charAt(0).toUpperCase() + name.slice(1);

/** A class for a history's colour. One that all share is green. */
export const tintOf = (history: History, { histories }: State) =>
  histories.length === 1 ? "agreed" : `apart-${histories.indexOf(history) % 5}`;

async function refresh() {
  state.value = await call<State>("GET", "/demo/state", { token });
}

export async function follow() {
  while (!ending.value) {
    try {
      await refresh();
    } catch (failure) {
      if (!(failure instanceof Refusal)) ending.value = "The demo has stopped.";
      else if (failure.status < 500) ending.value = "Open the address that ./harbor demo printed.";
    }
    await new Promise((wake) => setTimeout(wake, POLL_MILLIS));
  }
}

async function control(name: string, body: object) {
  try {
    await call("POST", `/demo/${name}`, { token, body });
    await refresh();
    problem.value = "";
  } catch (failure) {
    problem.value = failure instanceof Refusal ? failure.message : "";
  }
}

/** The name is a switch's, or a phone's: on is then within range. */
export const turn = (name: string, on: boolean) => control("switch", { name, on });
export const say = (phone: string, text: string) => control("say", { phone, text });
export const stop = () => control("stop", {});
