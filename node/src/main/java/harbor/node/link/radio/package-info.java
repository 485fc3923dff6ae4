/** Joins a real process to the lab's emulated Bluetooth and Wi-Fi. */
package harbor.node.link.radio;
