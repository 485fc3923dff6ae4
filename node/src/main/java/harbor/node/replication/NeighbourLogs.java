package harbor.node.replication;

import harbor.room.identity.DeviceId;
import harbor.room.identity.Role;
import harbor.sync.SideChannel;
import harbor.sync.lane.Neighbour;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;

/**
 * Runs a {@link LogExchange} between two gateways for as long as one of them, or its home server,
 * has a loss to make good. At other times each would name every event to every other for nothing.
 */
public final class NeighbourLogs {
  private static final long SEARCH_GAP_MILLIS = 2_000;

  /** A neighbour whose log has been read to its end, since it made that claim. */
  public record Read(DeviceId device, Claim claim, boolean isUntried) {}

  private static final class Exchange {
    final Neighbour way;
    final LogExchange logs;
    final long openedAt;
    long heardAt;

    Exchange(Neighbour way, LogExchange logs, long now) {
      this.way = way;
      this.logs = logs;
      this.openedAt = now;
      this.heardAt = now;
    }
  }

  private final Log log;
  private final SealedChannel channel;
  private final LongPredicate isLevelWithHomeAsOf;
  private final Map<DeviceId, Exchange> exchanges = new LinkedHashMap<>();
  private Claim own = Claim.WHOLE;
  private boolean maySeek;
  private long searchedAt = Timers.LONG_AGO;

  NeighbourLogs(Log log, SealedChannel channel, LongPredicate isLevelWithHomeAsOf) {
    this.log = log;
    this.channel = channel;
    this.isLevelWithHomeAsOf = isLevelWithHomeAsOf;
  }

  /**
   * @param most what it may claim, as far as its home server's log bears that out
   * @param maySeek whether it may begin an exchange, if its claim calls for one
   */
  public void setClaim(Claim most, boolean maySeek) {
    this.own = most;
    this.maySeek = maySeek;
  }

  public List<Read> read() {
    List<Read> read = new ArrayList<>();
    exchanges.forEach(
        (device, each) -> {
          LogMessage.Ask word = each.logs.source.lastAsk();
          if (word != null && each.logs.reader.wasLevel())
            read.add(new Read(device, word.claim(), word.isUntried()));
        });
    return read;
  }

  void heard(byte[] datagram, Neighbour from, long now) {
    Exchange exchange = exchanges.get(from.device);
    if (exchange == null) {
      if (!(LogMessage.decode(datagram) instanceof LogMessage.Ask ask)) return;
      if (!ask.claim().asks()) return;
      exchange = open(from, now);
    }
    exchange.heardAt = now;
    Claim before = claimOf(exchange);
    exchange.logs.heard(datagram, now);
    // What was read before may be less than the new claim speaks of.
    if (claimOf(exchange) != before) exchange.logs.reader.doubt(now);
  }

  private static Claim claimOf(Exchange exchange) {
    LogMessage.Ask word = exchange.logs.source.lastAsk();
    return word == null ? Claim.WHOLE : word.claim();
  }

  void notePlaced(long shortId, long arrival, long now) {
    for (Exchange each : exchanges.values()) each.logs.source.notePlaced(shortId, arrival, now);
  }

  /** What has been read so far counts for nothing. */
  void doubt(long now) {
    for (Exchange each : exchanges.values()) each.logs.reader.doubt(now);
  }

  boolean areAny() {
    return !exchanges.isEmpty();
  }

  /** Returns when it must be called again. */
  long advance(long now) {
    exchanges.values().removeIf(each -> isOver(each, now));
    long dueAt = own.asks() && maySeek ? searchIfDue(now) : Timers.NEVER;
    for (Exchange each : exchanges.values()) {
      LogReader reader = each.logs.reader;
      boolean isBorneOut = reader.claim == own || isLevelWithHomeAsOf.test(each.openedAt);
      reader.claim = own != Claim.LEVEL_WITH_HOME || isBorneOut ? own : Claim.WHOLE;
      dueAt = Math.min(dueAt, each.logs.advance(now));
    }
    return dueAt;
  }

  private boolean isOver(Exchange exchange, long now) {
    return !exchange.way.lane.isOpen()
        || now - exchange.heardAt > GatewayLogs.GONE_MILLIS
        || (!own.asks() && !claimOf(exchange).asks());
  }

  private long searchIfDue(long now) {
    if (now - searchedAt >= SEARCH_GAP_MILLIS) {
      searchedAt = now;
      for (Neighbour each : channel.side().neighbours()) {
        if (!each.lane.isOpen() || !channel.hasRole(each.device, Role.GATEWAY)) continue;
        // The home server reads those itself.
        if (own == Claim.RELAYS && each.saysOnline()) continue;
        Exchange known = exchanges.get(each.device);
        boolean isWider = known != null && bytesMaxFor(each) > bytesMaxFor(known.way);
        if (known == null || (isWider && each.silentMillis() <= known.way.silentMillis()))
          open(each, now);
      }
    }
    return searchedAt + SEARCH_GAP_MILLIS;
  }

  private Exchange open(Neighbour way, long now) {
    LogExchange.Pace pace = LogExchange.Pace.thrifty(bytesMaxFor(way));
    LogExchange logs =
        new LogExchange(log, Mark.START, pace, datagram -> channel.send(datagram, way), now);
    Exchange exchange = new Exchange(way, logs, now);
    exchanges.put(way.device, exchange);
    return exchange;
  }

  private static int bytesMaxFor(Neighbour way) {
    return SideChannel.datagramBytesMax(way.lane) - SealedChannel.OVERHEAD_BYTES;
  }
}
