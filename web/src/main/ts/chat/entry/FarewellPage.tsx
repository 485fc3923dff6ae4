import { counted } from "../ui/words";
import { dismissFarewell, type Farewell } from "./farewell";

export function FarewellPage({ why, unsent }: Farewell) {
  return (
    <main class="entry">
      <h1>{why === "ended" ? "The event is over" : "You were erased from this event"}</h1>
      <p>
        {why === "ended"
          ? "The organiser has ended it, and every device deletes its messages. This one has done so."
          : "An organiser has erased your name and your messages, and your badge no longer works."}
      </p>
      {unsent.length > 0 && (
        <>
          <p class="problem" role="alert">
            {counted(unsent.length, "message")} of yours may never have reached anyone. Copy what
            you want to keep.
          </p>
          <ul class="unsent">
            {unsent.map((text) => (
              <li dir="auto">{text || <i>Its text is no longer here.</i>}</li>
            ))}
          </ul>
        </>
      )}
      <button type="button" onClick={dismissFarewell}>
        {unsent.length > 0 ? "Delete these too" : "Close"}
      </button>
    </main>
  );
}
