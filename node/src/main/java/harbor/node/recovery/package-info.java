/**
 * Whether this node is behind, after a start, a lost or old disk, or a time alone. {@link
 * harbor.node.recovery.Standing} joins all the evidence into one {@link
 * harbor.node.recovery.Completeness}. See docs/starting.md.
 */
package harbor.node.recovery;
