package harbor.lab.check;

/**
 * One message on its way to one member: a pair.
 *
 * @param sentAt the time of the message's step
 * @param joinedAt minus infinity for a member from the start
 * @param shownAt infinite if never. A message in a gap counts once the window has reached it
 */
public record Delivery(
    String id,
    String room,
    String sender,
    String reader,
    double sentAt,
    double joinedAt,
    double shownAt) {

  /** When the reader's wait begins. */
  public double owedFrom() {
    return Math.max(sentAt, joinedAt);
  }

  public double waitSeconds() {
    return Math.max(0, shownAt - owedFrom());
  }
}
