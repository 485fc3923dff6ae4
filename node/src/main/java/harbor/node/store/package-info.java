/**
 * The node's disk: events, the records of its own events, and {@link harbor.node.store.Note notes},
 * in SQLite, PostgreSQL or memory. Every row is checked as it is read, and a damaged store can be
 * salvaged.
 */
package harbor.node.store;
