/**
 * The store in PostgreSQL, and the lease by which only one of a home server and its standbys writes
 * to it.
 */
package harbor.node.postgres;
