package harbor.matrix.view;

/**
 * A user as others are shown them.
 *
 * @param name ends in the badge's number, as in "Ana (u7)", if it could be taken for another's
 * @param staff whether the user holds an organiser's badge that has not been revoked
 * @param visitor whether the user came by the poster
 */
public record Person(String name, boolean staff, boolean visitor) {}
