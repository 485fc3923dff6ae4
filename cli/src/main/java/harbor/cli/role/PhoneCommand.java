package harbor.cli.role;

import harbor.assembly.Assembly;
import harbor.room.identity.Role;
import java.io.IOException;
import java.util.Set;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "phone",
    description = "Run one person's node, for a Matrix client on this machine.")
public final class PhoneCommand extends RoleCommand {
  @Mixin Uplink uplink;

  @Override
  Set<Role> badges() {
    return Set.of(Role.ATTENDEE, Role.ORGANISER);
  }

  @Override
  void openLinks(Assembly assembly, Consumer<String> mention) throws IOException {
    localLinks.open(assembly, true, mention);
    uplink.open(assembly, homeOnTheBadge, mention);
  }
}
