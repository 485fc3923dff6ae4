package harbor.cli.browser;

import java.util.List;

/**
 * Keeps a page at the host that served it, until the test has done that host some harm. A page
 * rightly leaves a host that stalls for three seconds. But a busy machine can stall any process,
 * and the test would then split the halls with the page on the wrong side.
 */
final class Tether {
  /** A page asks this of every host that it might move to. */
  private static final String KNOCK = "/chat.harbor/host";

  private Tether() {}

  static void tie(List<Cable> toHosts) {
    for (Cable asked : toHosts) {
      List<Cable> others = toHosts.stream().filter(each -> !each.equals(asked)).toList();
      asked.refuse(
          request ->
              request.contains(KNOCK)
                  && others.stream().anyMatch(it -> !it.hasFailed() && isOrigin(it, request)));
    }
  }

  private static boolean isOrigin(Cable toHost, String request) {
    return request.contains(
        "Origin: http://" + Browsers.OTHER_MACHINE + ":" + toHost.port() + "\r");
  }
}
