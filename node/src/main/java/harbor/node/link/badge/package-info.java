/** A badge's code, with the addresses that are printed after it for a phone that has met nobody. */
package harbor.node.link.badge;
