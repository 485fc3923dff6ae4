/**
 * How far an event has come: only on this device, left it, or reached the home server. Receipts and
 * the servers' logs move these marks forward.
 */
package harbor.node.delivery;
