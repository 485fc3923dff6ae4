package harbor.cli.venue.plan;

import java.time.OffsetDateTime;

/**
 * One slot of the programme, in the venue's time zone.
 *
 * @param id mostly stays the same from one version of the schedule to the next
 * @param track may be empty
 * @param people the speakers, with commas between
 * @param language as the schedule names it, such as de. May be empty
 * @param details the JSON of {@link TalkDetails}, or empty
 */
public record Talk(
    String id,
    String title,
    OffsetDateTime start,
    OffsetDateTime end,
    String hall,
    String track,
    String people,
    String language,
    String details) {}
