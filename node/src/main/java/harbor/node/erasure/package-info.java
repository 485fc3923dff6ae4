/**
 * Takes deleted texts off the disk a day after their deletion, even if the disk is full, and
 * empties the store at the event's end. It also fetches the texts of stubs that nothing has
 * deleted.
 */
package harbor.node.erasure;
