package harbor.node.commit;

import harbor.room.Action;
import harbor.room.event.Device;
import harbor.room.event.EventId;
import org.jspecify.annotations.Nullable;

/**
 * A client's wish to act in a room.
 *
 * @param transaction makes the request safe to repeat: the same key always gives the same event
 */
public record Request(Device author, EventId room, Action action, @Nullable String transaction) {}
