/**
 * What all real links share: the way from a socket to the node, and the sealing of frames. Each
 * medium has a package below this one. See docs/links.md.
 */
package harbor.node.link;
