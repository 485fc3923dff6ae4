package harbor.cli.venue.print;

import harbor.cli.venue.plan.Holder;
import harbor.cli.venue.plan.HostNames;
import harbor.cli.venue.plan.Plan;
import harbor.room.identity.Role;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;

/** The exact command for a gateway or the home server, as a script that sits beside its files. */
public final class StartScript {
  public static final String BADGE = "badge";
  public static final String EVENTS = "venue.events";
  public static final String DESK = "desk";
  public static final String POSTER = "poster";
  public static final String ATTENDEES = "attendees";
  public static final String CHAIN = "fullchain.pem";
  public static final String KEY = "key.pem";

  private StartScript() {}

  public static String of(Plan plan, Holder server) {
    return """
        #!/bin/sh
        # Runs "%s" of %s. Options given to this script are passed on, and win.
        # It needs harbor on the PATH, or HARBOR=/path/to/harbor.
        here=$(dirname "$0")
        exec "${HARBOR:-harbor}" %s --data "$here/data" --badge "$here/%s" --import "$here/%s"%s \\
          %s "$@"
        """
        .formatted(
            server.name(),
            plan.name(),
            server.role() == Role.HOME ? "home" : "gateway",
            BADGE,
            EVENTS,
            plan.desks().contains(server.key()) ? " --desk \"$here/" + DESK + "\"" : "",
            String.join(" ", options(plan, server)));
  }

  private static List<String> options(Plan plan, Holder server) {
    List<String> options = new ArrayList<>();
    boolean isHome = server.role() == Role.HOME;
    if (plan.listsAttendees()) options.add("--attendees \"$here/" + ATTENDEES + "\"");
    if (plan.poster() != null) options.add("--poster \"$here/" + POSTER + "\"");
    boolean hasSiblings = isHome && plan.homes().size() > 1;
    if (isHome) {
      String own = plan.homes().get(plan.holders().indexOf(server));
      options.add("--listen 0.0.0.0" + own.substring(own.lastIndexOf(':')));
    }
    if (isHome ? hasSiblings : plan.home() != null) options.add("--home '" + plan.home() + "'");
    URI address = plan.address();
    boolean isSecure = address != null && address.getScheme().equals("https");
    // Plain HTTP is for a hall's own network. It is never opened to the internet unasked.
    if (isHome && !isSecure) return options;

    options.add("--api-host 0.0.0.0");
    if (address != null) {
      int usualPort = isSecure ? 443 : 80;
      options.add("--api-port " + (address.getPort() < 0 ? usualPort : address.getPort()));
    }
    List<String> origins = new HostNames(plan).origins();
    if (!origins.isEmpty()) options.add("--other-hosts " + String.join(",", origins));
    List<String> homes = new HostNames(plan).namedHomes();
    if (hasSiblings && !homes.isEmpty()) options.add("--home-hosts " + String.join(",", homes));
    if (isSecure)
      options.add("--https-cert \"$here/" + CHAIN + "\" --https-key \"$here/" + KEY + "\"");
    return options;
  }
}
