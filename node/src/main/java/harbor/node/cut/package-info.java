/**
 * A ban or another act with a cut withdraws whatever its signer lacks. So {@link
 * harbor.node.cut.CutGuard} holds it back until the servers in reach have shown that nothing is
 * missing. See docs/cuts.md.
 */
package harbor.node.cut;
