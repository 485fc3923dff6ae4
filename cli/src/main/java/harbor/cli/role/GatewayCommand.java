package harbor.cli.role;

import harbor.assembly.Assembly;
import harbor.cli.desk.DeskApi;
import harbor.matrix.http.Routes;
import harbor.room.identity.Role;
import harbor.web.AppOffer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "gateway",
    description = "Run a node that carries between a hall and the home server.")
public final class GatewayCommand extends ServerCommand {
  @Mixin Uplink uplink;

  // ./harbor sets the property if it finds the app.
  @Option(
      names = "--apk",
      paramLabel = "FILE",
      defaultValue = "${sys:harbor.apk}",
      description = "The Android app to offer. Default: the release's, or what scripts/apk built.")
  @Nullable Path apk;

  // Makes this gateway a desk. It is off because that takes a key which can issue badges. The start
  // script gives it for each of the venue file's desks. There is no figure. See journal/desk.md.
  @Option(
      names = "--desk",
      paramLabel = "FILE",
      description = "Serve /desk, with the file that 'harbor venue make' wrote.")
  @Nullable Path desk;

  @Override
  Consumer<Routes> offers(Assembly assembly) throws IOException {
    Consumer<Routes> app = apk == null ? super.offers(assembly) : new AppOffer(apk)::addTo;
    if (desk == null) return app;
    return app.andThen(
        new DeskApi(desk, data, assembly.device().venue(), assembly.node(), certificate != null)
            ::addTo);
  }

  @Override
  Set<Role> badges() {
    return Set.of(Role.GATEWAY);
  }

  @Override
  void openLinks(Assembly assembly, Consumer<String> mention) throws IOException {
    localLinks.preferGatewayPort();
    localLinks.open(assembly, true, mention);
    uplink.open(assembly, homeOnTheBadge, mention);
  }
}
