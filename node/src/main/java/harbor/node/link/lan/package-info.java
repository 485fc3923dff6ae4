/**
 * Finds other nodes on the local network, and carries frames to them by UDP, with multicast or
 * without. {@link harbor.node.link.lan.Lan} has no socket, thread or clock, so the lab runs the
 * same code.
 */
package harbor.node.link.lan;
