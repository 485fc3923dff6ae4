/**
 * The Bluetooth mesh: adverts, the choice of peers, connections and broadcasts. It is plain Java
 * over {@link harbor.node.link.bluetooth.Radio}, which Android, BlueZ and the lab implement.
 */
package harbor.node.link.bluetooth;
