/**
 * Keeps a person's own state, such as what she has read, the same on the nodes that she uses. It is
 * no part of the history. See docs/own-state.md.
 */
package harbor.node.accounts;
