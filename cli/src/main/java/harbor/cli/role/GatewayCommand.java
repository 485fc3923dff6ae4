package harbor.cli.role;

import harbor.matrix.http.Routes;
import harbor.room.identity.Role;
import harbor.web.AppOffer;
import harbor.web.assembly.Assembly;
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

  @Override
  Consumer<Routes> offers() throws IOException {
    return apk == null ? super.offers() : new AppOffer(apk)::addTo;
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
