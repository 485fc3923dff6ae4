package harbor.node.link.bluetooth;

/** The last that was heard of an advertiser. */
record Sighting(Radio.Address address, Advert advert, int signalDbm, long atMillis) {
  Presence presence() {
    return advert.presence();
  }
}
