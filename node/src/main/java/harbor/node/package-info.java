/**
 * One node. {@link harbor.node.Replica} puts the packages below together, and owns no thread,
 * socket or clock, so the simulator runs it too. {@link harbor.node.Node} runs it in real time.
 * docs/architecture.md shows which package rests on which.
 */
package harbor.node;
