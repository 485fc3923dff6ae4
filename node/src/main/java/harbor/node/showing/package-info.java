/**
 * Counts on how many pages and phones an urgent announcement has been shown, and gathers those
 * counts from all servers.
 */
package harbor.node.showing;
