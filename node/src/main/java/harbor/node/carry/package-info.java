/**
 * Bounds what a phone holds for other people. What it has pledged stays until a server has it, and
 * the rest is a cache. See docs/carrying.md.
 */
package harbor.node.carry;
