package harbor.matrix.session;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import harbor.room.identity.DeviceId;
import harbor.room.wire.Sha256;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One device and all that opens it. These are kept or lost together, so that a badge alone never
 * has to stand in for a token.
 *
 * @param revision the higher one is the later word on this device
 * @param hosted null for the node's own device, and for a browser's
 * @param pepper the hash of the node's password, which went into each secret's hash. They have all
 *     lapsed if that is another now
 * @param tokens the oldest first
 */
record Login(
    DeviceId device,
    long revision,
    @Nullable HostedDevice hosted,
    String pepper,
    List<Secret> tokens,
    @Nullable Secret password) {

  /** No token begins so. */
  private static final String ONLY_RESUMES = "resume ";

  /**
   * A token or a password. It is drawn here, so a plain hash is enough to keep.
   *
   * @param client a token's, which Matrix calls the device id. Empty for one that only resumes
   * @param parent empty, or the hash of the guest's token that drew the password. Whatever a token
   *     gives ends with its logout, so that a stolen one is of no lasting use
   */
  record Secret(String hash, String client, String parent) {
    static Secret read(WireReader in) {
      return new Secret(in.text(in.varint()), in.text(in.varint()), in.text(in.varint()));
    }

    void write(WireWriter out) {
      out.sizedText(hash).sizedText(client).sizedText(parent);
    }
  }

  static Login of(DeviceId device, @Nullable HostedDevice hosted) {
    return new Login(device, 0, hosted, "", List.of(), null);
  }

  static Login read(WireReader in) {
    return new Login(
        DeviceId.read(in),
        in.varlong(),
        in.bool() ? HostedDevice.read(in) : null,
        in.text(in.varint()),
        in.list(Integer.MAX_VALUE, Secret::read),
        in.bool() ? Secret.read(in) : null);
  }

  void write(WireWriter out) {
    device.write(out);
    out.varlong(revision).bool(hosted != null);
    if (hosted != null) hosted.write(out);
    out.sizedText(pepper).list(tokens, Secret::write).bool(password != null);
    if (password != null) password.write(out);
  }

  static String hash(String pepper, String secret) {
    return Secrets.text(Sha256.of(Secrets.bytes(pepper), secret.getBytes(UTF_8)));
  }

  @Nullable Secret token(String hash) {
    for (Secret each : tokens) if (Secrets.same(each.hash(), hash)) return each;
    return null;
  }

  boolean hasPassword(String hash) {
    return password != null && Secrets.same(password.hash(), hash);
  }

  /** Whether it is one of its tokens or its password, even if that has lapsed. */
  boolean knows(String secret) {
    String hash = hash(pepper, secret);
    return token(hash) != null
        || hasPassword(hash)
        || token(hash(pepper, ONLY_RESUMES + secret)) != null;
  }

  /**
   * The secret goes on resuming until a client shows that it has another, even if it has lapsed or
   * is replaced. The answer with that other may be lost.
   */
  Login resumedWith(String secret, String present) {
    String hash = hash(present, ONLY_RESUMES + secret);
    return under(present).withoutToken(hash).withToken(new Secret(hash, "", ""));
  }

  /** For the next sign-in with its badge. */
  Login reused() {
    return new Login(device, revision, requireNonNull(hosted).reused(), pepper, List.of(), null);
  }

  /** Whether {@link #claimed} has anything to end. */
  boolean awaitsItsClient() {
    return !equals(claimed());
  }

  boolean hasSecrets() {
    return !tokens.isEmpty() || password != null;
  }

  /** Whether it was made or changed since {@link EarlierNotes} were read. */
  boolean isOfThisRelease() {
    return revision > EarlierNotes.MIGRATED_REVISION;
  }

  boolean isClaimable() {
    return hosted != null && hosted.isClaimable();
  }

  /** The device, and then those whose keys it also reads with. */
  List<DeviceId> withForebears() {
    List<DeviceId> ids = new ArrayList<>(List.of(device));
    if (hosted != null) ids.addAll(hosted.forebears());
    return ids;
  }

  Login at(long next) {
    return new Login(device, next, hosted, pepper, tokens, password);
  }

  /** Once a client has shown that it has a secret, nothing else has to open the device. */
  Login claimed() {
    if (hosted == null) return this;
    List<Secret> live =
        tokens.stream().filter(each -> !each.client().isEmpty()).collect(Collectors.toList());
    return new Login(device, revision, hosted.claimed(), pepper, live, password);
  }

  /** Without the secrets that have lapsed. */
  Login under(String present) {
    return pepper.equals(present)
        ? this
        : new Login(device, revision, hosted, present, List.of(), null);
  }

  Login withoutSecrets() {
    return new Login(device, revision, hosted, pepper, List.of(), null);
  }

  Login withPassword(@Nullable Secret next) {
    return new Login(device, revision, hosted, pepper, tokens, next);
  }

  Login withToken(Secret token) {
    List<Secret> next = new ArrayList<>(tokens);
    next.add(token);
    Login full = new Login(device, revision, hosted, pepper, next, password);
    if (next.size() <= Sessions.PER_DEVICE_MAX) return full;
    return full.withoutToken(full.oldestChildless().hash());
  }

  /** A thief must not push out the session whose logout would end the thief's own. */
  private Secret oldestChildless() {
    Set<String> parents = new HashSet<>();
    if (password != null) parents.add(password.parent());
    for (Secret each : tokens) parents.add(each.parent());
    for (Secret each : tokens.subList(0, tokens.size() - 1))
      if (!parents.contains(each.hash())) return each;
    return tokens.get(0);
  }

  /** And without the password that it drew, and the sessions of that. */
  Login withoutToken(String hash) {
    List<Secret> rest =
        tokens.stream()
            .filter(each -> !each.hash().equals(hash) && !each.parent().equals(hash))
            .collect(Collectors.toList());
    boolean drewIt = password != null && password.parent().equals(hash);
    return new Login(device, revision, hosted, pepper, rest, drewIt ? null : password);
  }
}
