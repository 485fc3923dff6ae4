/**
 * A node's data folder: its keys, its lock, and the files that commands read while it runs.
 * docs/stored-state.md lists them all.
 */
package harbor.node.folder;
