/**
 * What a phone needs because it holds only some rooms, and only a window of each: which rooms it
 * keeps, filling their gaps, searching the others, and its cap on mobile data. See docs/windows.md
 * and docs/following.md.
 */
package harbor.node.partial;
