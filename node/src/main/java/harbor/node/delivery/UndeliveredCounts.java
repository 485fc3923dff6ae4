package harbor.node.delivery;

/**
 * How many of the events that were made on this node have yet to come further.
 *
 * @param notAtHome includes those that are only here, except on the home server
 */
public record UndeliveredCounts(int onlyHere, int notAtHome) {}
