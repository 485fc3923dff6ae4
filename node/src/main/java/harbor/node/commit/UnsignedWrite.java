package harbor.node.commit;

import harbor.room.Refused;
import harbor.room.event.Event;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A write that signs nothing, and so need not wait for the node to know its own past. */
public record UnsignedWrite(
    Work work, Consumer<@Nullable Refused> whenDurable, @Nullable Event incoming) implements Write {
  public interface Work {
    void run() throws Refused;
  }

  public UnsignedWrite(Work work, Consumer<@Nullable Refused> whenDurable) {
    this(work, whenDurable, null);
  }

  @Override
  public Runnable apply(Group group) throws Refused {
    work.run();
    return () -> whenDurable.accept(null);
  }

  @Override
  public void refuse(Refused refusal) {
    whenDurable.accept(refusal);
  }
}
