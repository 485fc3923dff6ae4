package harbor.node;

import harbor.room.event.EventId;
import java.util.List;

/**
 * What a browser requires of a draft, and checks before it signs.
 *
 * @param notBefore the least time in the order that the event may have. It keeps the event after
 *     the browser's last one, even if this node has not got that yet
 * @param isExact whether the event is to have just that time, and so come before later events of
 *     its device: it was written before those, and could not be sent until now
 * @param tips events that its cut must name
 */
public record DraftTerms(long notBefore, boolean isExact, List<EventId> tips) {}
