/**
 * Gives badge numbers to those who come by the poster, so that no two servers give out the same
 * one. See docs/poster.md.
 */
package harbor.node.poster;
