/**
 * The group commit. {@link harbor.node.commit.StoredHistory} writes all that one turn brings as one
 * {@link harbor.node.commit.Group}, which takes effect whole or not at all. Nothing is told to
 * anyone before that.
 */
package harbor.node.commit;
