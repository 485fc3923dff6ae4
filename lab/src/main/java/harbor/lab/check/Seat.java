package harbor.lab.check;

/** One node in one room. */
record Seat(String node, String room) {}
