package harbor.node.signing;

import harbor.room.event.EventId;
import harbor.room.graph.Placed;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What a browser requires of a draft, and checks before it signs.
 *
 * @param notBefore the least time in the order that the event may have. It keeps the event after
 *     the browser's last one, even if this node has not got that yet
 * @param isExact whether the event is to have just that time, and so come before later events of
 *     its device: it was written before those, and could not be sent until now
 * @param tips events that its cut must name
 * @param share for a post that the browser will seal, the key share that it is to need
 * @param isSafe the events that cannot be lost any more. A post does not name such an invitation,
 *     which the browser's next host may lack
 */
public record DraftTerms(
    long notBefore,
    boolean isExact,
    List<EventId> tips,
    @Nullable EventId share,
    Predicate<Placed> isSafe) {
  public DraftTerms(long notBefore, boolean isExact, List<EventId> tips) {
    this(notBefore, isExact, tips, null, any -> false);
  }
}
