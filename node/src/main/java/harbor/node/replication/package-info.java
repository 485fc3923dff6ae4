/**
 * Servers read each other's logs of arrivals, and so know exactly how far they are up to date.
 * {@link harbor.node.replication.GatewayLogs} does that between a gateway and a home server, and
 * {@link harbor.node.replication.Siblings} among home servers.
 */
package harbor.node.replication;
