package harbor.cli.venue.plan;

import java.time.OffsetDateTime;

/**
 * One slot of the programme, in the venue's time zone.
 *
 * @param id stays the same from one version of the schedule to the next, in a session of one slot
 * @param isOneOfSeveral whether its session has other slots, by whose order its id may go
 * @param track may be empty
 * @param people the speakers, with commas between
 * @param language as the schedule names it, such as de. May be empty
 * @param details the JSON of {@link TalkDetails}, or empty
 */
public record Talk(
    String id,
    boolean isOneOfSeveral,
    String title,
    OffsetDateTime start,
    OffsetDateTime end,
    String hall,
    String track,
    String people,
    String language,
    String details) {}
