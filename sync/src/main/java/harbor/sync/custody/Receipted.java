package harbor.sync.custody;

import harbor.room.event.EventId;

/** Another node has an event, and all that it needs, on disk. */
public record Receipted(EventId id, boolean byHome) {}
