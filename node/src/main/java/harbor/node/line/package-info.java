/**
 * Makes the most of the venue's line to the home server. One gateway carries the events for all,
 * and what new talk rests on crosses ahead of any backlog. See docs/line.md.
 */
package harbor.node.line;
