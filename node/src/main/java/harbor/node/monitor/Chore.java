package harbor.node.monitor;

/** Something in a node's surroundings that its operator must see to, in the status page's words. */
public record Chore(String what, String remedy) {}
