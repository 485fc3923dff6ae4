/**
 * Turns a client's request into an event, once the node knows enough to sign. It signs with a key
 * that is here, or drafts for a browser and takes the upload.
 */
package harbor.node.signing;
