/**
 * What a node measures of itself and knows of the other servers, for the status page and the
 * metrics.
 */
package harbor.node.monitor;
