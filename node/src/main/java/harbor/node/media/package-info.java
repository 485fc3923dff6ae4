/**
 * Attachments, which travel apart from the events: their store, their transfer, and custody until a
 * server has them. See docs/files.md.
 */
package harbor.node.media;
