package harbor.matrix.account;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A message and its corrections, as one last-writer-wins register. The app has the same rule in
 * {@code pinRegisters.ts}, and both pass {@code docs/urgent-vectors.json}.
 *
 * @param wordings the ids of its messages. The first names the register
 * @param wording the one in force, or the last that was
 * @param write the index of the write that gave it this value
 */
record PinRegister(List<String> wordings, String wording, boolean isUrgent, int write) {
  private static final String URGENT = "urgent";
  private static final String CORRECTION = "urgent $";
  private static final String PINNED = "pinned";

  /** A pin's setting. Ids begin with {@code $}. */
  record Write(String message, String value) {
    /** Whether it puts another message in force, as urgent. */
    boolean isCorrection() {
      return value.startsWith(CORRECTION);
    }

    boolean raises() {
      return value.equals(URGENT) || isCorrection();
    }

    /** The other message that it names, or else its own. */
    String named() {
      if (isCorrection()) return value.substring(CORRECTION.length() - 1);
      return value.startsWith("$") ? value : message;
    }
  }

  /** The writes are in the room's order. */
  static List<PinRegister> fold(List<Write> writes) {
    Map<String, List<String>> wordingsOf = linkedBy(writes);
    Map<String, PinRegister> registers = new LinkedHashMap<>();
    Map<String, Write> lastOf = new HashMap<>();
    for (int index = 0; index < writes.size(); index++) {
      Write write = writes.get(index);
      List<String> wordings = wordingsOf.getOrDefault(write.message(), List.of());
      PinRegister unwritten = new PinRegister(wordings, write.message(), false, index);
      PinRegister before = registers.getOrDefault(wordings.get(0), unwritten);
      registers.put(wordings.get(0), before.after(write, index, lastOf));
      lastOf.put(write.message(), write);
    }
    return List.copyOf(registers.values());
  }

  private static Map<String, List<String>> linkedBy(List<Write> writes) {
    Map<String, List<String>> wordingsOf = new HashMap<>();
    for (Write write : writes) {
      List<String> own = wordingsOf.computeIfAbsent(write.message(), PinRegister::alone);
      List<String> other = wordingsOf.computeIfAbsent(write.named(), PinRegister::alone);
      if (own.get(0).equals(other.get(0))) continue;
      own.addAll(other);
      for (String each : other) wordingsOf.put(each, own);
    }
    return wordingsOf;
  }

  private static List<String> alone(String message) {
    return new ArrayList<>(List.of(message));
  }

  private PinRegister after(Write next, int index, Map<String, Write> lastOf) {
    String named = next.named();
    boolean isOfWording = next.message().equals(wording);
    if (next.raises()) return new PinRegister(wordings, named, true, index);
    if (next.value().startsWith("$")) {
      // A moderator may write this, so it only passes on to what is urgent already.
      boolean passesOn = isUrgent && has(lastOf.get(named), URGENT);
      return !named.equals(wording) && (passesOn || isOfWording)
          ? new PinRegister(wordings, named, passesOn, index)
          : this;
    }
    return !isOfWording && isPlainPinning(next, lastOf.get(next.message()))
        ? this
        : new PinRegister(wordings, wording, false, index);
  }

  /** A replaced wording can be pinned and unpinned like any message, unless its key is in use. */
  private static boolean isPlainPinning(Write next, @Nullable Write last) {
    return (has(next, PINNED) || has(last, PINNED)) && (last == null || !last.isCorrection());
  }

  private static boolean has(@Nullable Write write, String value) {
    return write != null && write.value().equals(value);
  }
}
