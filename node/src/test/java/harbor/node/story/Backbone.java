package harbor.node.story;

import static java.util.Objects.requireNonNull;

import harbor.node.Replica;
import harbor.sync.link.Link;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Several home servers, the streams between them, and those of the nodes that dial them. */
final class Backbone {
  private static final long DELAY_MILLIS = 40;

  /** Of each stream, each way. */
  int bitsPerSecond = 100_000_000;

  /** Whether a node that hangs up tries the next home server first. */
  boolean movesOn;

  /** Pairs whose streams have no such limit. */
  final Set<Set<Peer>> fast = new HashSet<>();

  private final Conference conference;
  private final Map<Peer, End> listeners = new LinkedHashMap<>();
  private final List<End> siblings = new ArrayList<>();
  private final Map<Long, Stream> streams = new LinkedHashMap<>();
  private final Set<Set<Peer>> cuts = new HashSet<>();
  private long opened;

  private record Stream(End one, End other, Map<End, Long> idleAt) {
    Set<Peer> peers() {
      return Set.of(one.owner, other.owner);
    }
  }

  Backbone(Conference conference, Peer... homes) {
    this.conference = conference;
    for (Peer home : homes) {
      listeners.put(home, plugged(new End(home, false, List.of())));
      siblings.add(plugged(new End(home, true, List.of())));
      home.tell(replica -> replica.siblings().expect(homes.length - 1));
    }
    joinHomes();
  }

  /** It tries them in this order. */
  void connect(Peer peer, Peer... homes) {
    plugged(new End(peer, false, List.of(homes)));
  }

  void cut(Peer one, Peer other) {
    cuts.add(Set.of(one, other));
    for (long id : List.copyOf(streams.keySet()))
      if (peersOf(id).equals(Set.of(one, other))) close(id);
  }

  /** From every home server. */
  void cutOff(Peer peer) {
    for (Peer home : listeners.keySet()) if (home != peer) cut(peer, home);
  }

  void mend() {
    cuts.clear();
  }

  void reset(Peer peer) {
    for (long id : List.copyOf(streams.keySet())) if (peersOf(id).contains(peer)) close(id);
  }

  void restart(Peer peer, Runnable how) {
    reset(peer);
    how.run();
    if (listeners.containsKey(peer))
      peer.tell(replica -> replica.siblings().expect(listeners.size() - 1));
  }

  /** The number of the stream between them, which no other stream has had, or -1. */
  long streamBetween(Peer one, Peer other) {
    for (long id : streams.keySet()) if (peersOf(id).equals(Set.of(one, other))) return id;
    return -1;
  }

  /** With the peer itself. */
  Set<Peer> connectedTo(Peer peer) {
    Set<Peer> found = new LinkedHashSet<>(List.of(peer));
    for (int hops = 0; hops < streams.size(); hops++)
      for (Stream each : streams.values())
        if (found.contains(each.one.owner) || found.contains(each.other.owner))
          found.addAll(List.of(each.one.owner, each.other.owner));
    return found;
  }

  private Set<Peer> peersOf(long id) {
    Stream stream = streams.get(id);
    return stream == null ? Set.of() : stream.peers();
  }

  private End plugged(End end) {
    end.owner.plugIn(end);
    return end;
  }

  private void joinHomes() {
    for (int i = 0; i < siblings.size(); i++)
      for (End earlier : siblings.subList(0, i)) open(siblings.get(i), earlier);
    conference.after(500, this::joinHomes);
  }

  private boolean open(End one, End other) {
    Stream stream = new Stream(one, other, new HashMap<>());
    if (cuts.contains(stream.peers())) return false;
    if (streams.values().stream().anyMatch(each -> each.peers().equals(stream.peers())))
      return true;
    long id = opened++;
    streams.put(id, stream);
    for (End end : List.of(one, other)) {
      End far = end == one ? other : one;
      far.carry(
          id,
          0,
          replica -> {
            replica.peerCame(end, id);
            if (end.joinsHomes)
              replica.siblings().opened(id, far.owner.device.user(), word -> end.report(id, word));
          });
    }
    return true;
  }

  private void close(long id) {
    Stream stream = streams.remove(id);
    if (stream == null) return;
    for (End end : List.of(stream.one, stream.other))
      conference.after(
          0,
          () ->
              end.owner.tell(
                  replica -> {
                    replica.peerLeft(end, id);
                    if (end.joinsHomes) replica.siblings().closed(id);
                  }));
  }

  private final class End implements Link {
    private final Peer owner;
    private final boolean joinsHomes;
    private final List<Peer> homes;

    End(Peer owner, boolean joinsHomes, List<Peer> homes) {
      this.owner = owner;
      this.joinsHomes = joinsHomes;
      this.homes = new ArrayList<>(homes);
    }

    @Override
    public Medium medium() {
      return Medium.INTERNET;
    }

    @Override
    public Mode mode() {
      return Mode.UNICAST;
    }

    @Override
    public int mtu() {
      return STREAM_MTU;
    }

    @Override
    public boolean joinsHomes() {
      return joinsHomes;
    }

    @Override
    public void send(long id, byte[] frame) {
      Stream stream = streams.get(id);
      if (stream != null) carry(id, frame.length, each -> each.heard(farEndOf(stream), id, frame));
    }

    private void report(long id, byte[] word) {
      carry(id, word.length, replica -> replica.siblings().heard(id, word));
    }

    private End farEndOf(Stream stream) {
      return stream.one == this ? stream.other : stream.one;
    }

    private void carry(long id, int bytes, Consumer<Replica> delivery) {
      Stream stream = streams.get(id);
      if (stream == null) return;
      long now = conference.steadyMillis();
      long millis = fast.contains(stream.peers()) ? 0 : 8_000L * bytes / bitsPerSecond;
      long end = Math.max(now, stream.idleAt.getOrDefault(this, now)) + millis;
      stream.idleAt.put(this, end);
      conference.after(
          DELAY_MILLIS + end - now,
          () -> {
            if (streams.containsKey(id)) farEndOf(stream).owner.tell(delivery);
          });
    }

    @Override
    public void dial() {
      for (Peer home : homes) if (open(this, requireNonNull(listeners.get(home)))) return;
    }

    @Override
    public void hangUp(long id) {
      if (movesOn) Collections.rotate(homes, -1);
      close(id);
    }
  }
}
