/**
 * What a server signs unasked, so that a cut or an overdraft does not undo honest events. Its
 * {@code KEEP}s restore talk, release messages whose links are lost, and retain bans. See
 * docs/cuts.md.
 */
package harbor.node.moderation;
