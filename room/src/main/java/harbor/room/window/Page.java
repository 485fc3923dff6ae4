package harbor.room.window;

import harbor.room.event.Event;
import java.util.List;

/**
 * The answer to a {@link PageQuery}.
 *
 * @param events each after what it needs, and after its device's enrolment
 * @param reads about how many rows of the store it cost
 */
public record Page(List<Event> events, PageEnd end, int reads) {}
