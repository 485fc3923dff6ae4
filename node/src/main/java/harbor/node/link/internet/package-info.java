/** TLS streams to and among home servers, on which each end proves its device's key. */
package harbor.node.link.internet;
