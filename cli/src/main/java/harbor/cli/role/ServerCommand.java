package harbor.cli.role;

import harbor.assembly.Assembly;
import harbor.cli.poster.PosterApi;
import harbor.matrix.http.Routes;
import harbor.matrix.http.ServedCertificate;
import harbor.node.Node;
import harbor.node.partial.AttendeeList;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/** A role that may serve clients on other machines. */
abstract class ServerCommand extends RoleCommand {
  private static final int RENEWAL_POLL_SECONDS = 5;

  // Lets browsers on other machines use this server. It is off, at loopback, because a token sent
  // over plain HTTP can be overheard. Set it on every server that hosts guests. There is no figure
  // for the gain. See journal/app-review.md.
  @Option(
      names = "--api-host",
      paramLabel = "ADDRESS",
      description =
          "Where the app and the Matrix API are served. Default: loopback; 0.0.0.0 for everyone.")
  InetAddress apiHost = InetAddress.getLoopbackAddress();

  // Keeps tokens from being overheard, and browsers then allow the camera and notifications. It is
  // off because it needs a name and a certificate, which a venue may lack. Turn it on whenever
  // there is one, and always on the internet. What it costs a crowd was not measured. See
  // journal/app-review.md and journal/client-load.md.
  @Option(
      names = "--https-cert",
      paramLabel = "FILE",
      description = "Serve HTTPS, and no HTTP, with this PEM certificate and its chain.")
  @Nullable Path certificate;

  @Option(names = "--https-key", paramLabel = "FILE", description = "The certificate's PEM key.")
  @Nullable Path key;

  // Lets an open page move to another server, within 6 s of this one's death. It is off because a
  // server cannot know the others' addresses. Give it whenever the venue has two servers that
  // browsers can reach, as the start scripts of 'venue make' do. See journal/browser-devices.md and
  // journal/bugs/p20-move-takes-over-six-seconds.md.
  @Option(
      names = "--other-hosts",
      paramLabel = "URL",
      split = ",",
      description =
          "Where the venue's other servers serve the app. An open page moves to one if this fails.")
  List<URI> otherHosts = new ArrayList<>();

  // Lets guests write to someone by her name before she has signed in. It is off because it tells
  // every badge who has a ticket. Turn it on if the attendees have agreed to that. See
  // journal/screens-that-lagged.md.
  @Option(
      names = "--attendees",
      paramLabel = "FILE",
      description = "Badges' numbers and names, to find people who have not signed in yet.")
  @Nullable Path attendees;

  // Admits people who have no badge. It is off because anyone who reads the poster can then write.
  // The start scripts give it if the venue file has a poster. See journal/poster.md.
  @Option(
      names = "--poster",
      paramLabel = "FILE",
      description = "Admit people by the poster, with the file that 'harbor venue make' wrote.")
  @Nullable Path posterFile;

  private @Nullable PosterApi poster;

  @Override
  final Consumer<Routes> posterPages(Assembly assembly) {
    if (posterFile == null) return super.posterPages(assembly);
    poster = new PosterApi(posterFile, assembly.device(), assembly.node());
    return poster::addTo;
  }

  @Override
  final void poll() {
    if (poster != null) poster.poll();
  }

  @Override
  void handOver(Node node) throws InterruptedException {
    if (poster != null) poster.close();
  }

  @Override
  final void listAttendees(Node node) throws IOException {
    if (attendees == null) return;
    try {
      AttendeeList list = AttendeeList.parse(Files.readAllLines(attendees));
      node.tell(replica -> replica.searches().list(list));
    } catch (IllegalArgumentException mistake) {
      throw new IOException(attendees + ": " + mistake.getMessage(), mistake);
    }
  }

  @Override
  void introduceOthers(Assembly assembly) {
    assembly.setOtherHosts(checked(otherHosts), List.of());
  }

  final List<URI> checked(List<URI> hosts) {
    for (URI host : hosts) {
      // Each goes into the pages' security policy, which has no way to name an IPv6 address.
      if (host.toString().matches("https?://[\\p{Alnum}.-]+(:\\d+)?")) continue;
      throw new ParameterException(
          spec.commandLine(), "'" + host + "' should look like http://192.168.1.3:8008");
    }
    return hosts;
  }

  @Override
  final @Nullable ServedCertificate https() throws IOException {
    if (certificate != null && key != null) {
      ServedCertificate served = new ServedCertificate(certificate, key);
      served.poll(Instant.now());
      var unused =
          Executors.newSingleThreadScheduledExecutor(
                  new DefaultThreadFactory("harbor-certificate", true))
              .scheduleWithFixedDelay(
                  () -> served.poll(Instant.now()),
                  RENEWAL_POLL_SECONDS,
                  RENEWAL_POLL_SECONDS,
                  TimeUnit.SECONDS);
      return served;
    }
    if (certificate == null && key == null) return null;
    throw new ParameterException(spec.commandLine(), "--https-cert and --https-key go together");
  }

  @Override
  final boolean isServer() {
    return true;
  }

  @Override
  final InetAddress apiHost() {
    return apiHost;
  }
}
