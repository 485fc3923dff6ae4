/**
 * Works round what Matrix cannot say and what stock clients get wrong: late events, withdrawals,
 * edits and unsent messages. The feed knows it only as {@link harbor.matrix.feed.StockClients}, and
 * Harbor's app needs none of it. See docs/clients.md.
 */
package harbor.matrix.feed.stock;
