/**
 * The machine's clocks, the time that the venue's nodes agree on, and each room's clock for the
 * order. None of them may go back across a restart.
 */
package harbor.node.time;
