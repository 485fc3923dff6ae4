import type { State } from "./state";

export interface Step {
  text: string;
  /** The switches as its text takes them to be. */
  needs?: Partial<State["switches"]>;
  /** Whether its text is true of the mesh, and what to say until it is. */
  claim?: { holds(state: State): boolean; meanwhile: string };
  button: string;
  turns?: Partial<State["switches"]>;
  says?: Record<string, string>;
}

const agree = ({ histories }: State, names: string[]) =>
  histories.some(({ nodes }) => names.every((name) => nodes.includes(name)));

const SPLIT = { internet: false, foyer: false };

export const STEPS: Step[] = [
  {
    text: "Each phone is a real Harbor node, on an emulated radio that loses one frame in ten. Type in any of them, or press here.",
    button: "Cut the internet and split the halls",
    turns: SPLIT,
  },
  {
    needs: SPLIT,
    text: "No internet, and no link between the halls. An ordinary chat would stop here.",
    button: "Talk in both halls",
    says: {
      ana: "East hall here. The keynote has moved upstairs.",
      zoe: "West hall here. Where has everybody gone?",
    },
  },
  {
    needs: SPLIT,
    claim: {
      holds: (state) => agree(state, ["ana", "ben"]) && !agree(state, ["ana", "zoe"]),
      meanwhile: "Each hall goes on talking. What is said in one now stays there.",
    },
    text: "Each hall goes on talking, and has a history of its own. Ben sees what Ana wrote, but Zoe does not.",
    button: "Let two phones meet over Bluetooth",
    turns: { foyer: true },
  },
  {
    needs: { internet: false, foyer: true },
    claim: {
      holds: (state) =>
        agree(
          state,
          state.nodes.filter(({ role }) => role !== "home").map(({ name }) => name),
        ),
      meanwhile:
        "Fay and Uma are comparing histories. A round trip between them takes two seconds, so give it half a minute, and watch Zoe's phone…",
    },
    text: "One slow link was enough. Both halls came to the same messages in the same order, still with no internet.",
    button: "Bring the internet back",
    turns: { internet: true },
  },
  {
    needs: { internet: true },
    claim: {
      holds: ({ histories }) => histories.length === 1,
      meanwhile: "The gateways are catching up with the home server…",
    },
    text: "That is Harbor: a split only delays messages, and everyone ends up with one history. Now take a phone out of range, and type in it.",
    button: "Start again",
  },
];

/** What the visitor has changed that a step's text rests on: each switch or phone, and how it must be. */
export function disturbances({ needs }: Step, state: State): [name: string, on: boolean][] {
  if (!needs) return [];
  const switches = Object.entries(needs) as [keyof State["switches"], boolean][];
  return [
    ...switches.filter(([name, on]) => state.switches[name] !== on),
    ...state.nodes.filter(({ away }) => away).map(({ name }): [string, boolean] => [name, true]),
  ];
}

const LABELS: Record<string, string> = {
  internet: "The internet",
  foyer: "Bluetooth between the halls",
};

/** What the tour may truly say at a step. It is `done` once that is the step's own text. */
export function wordsFor(step: Step, state: State): { text: string; done: boolean } {
  const [name, on] = disturbances(step, state)[0] ?? [];
  if (name) {
    const change = LABELS[name]
      ? `${LABELS[name]} is ${on ? "off" : "on"} now.`
      : "A phone is out of range. What it misses, and what is typed in it, waits until it is back.";
    return { text: `${change} The map shows who has which history.`, done: false };
  }
  const done = step.claim?.holds(state) ?? true;
  return { text: done ? step.text : step.claim!.meanwhile, done };
}
