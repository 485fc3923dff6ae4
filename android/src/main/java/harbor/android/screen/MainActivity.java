package harbor.android.screen;

import android.app.Activity;
import android.app.PendingIntent;
import android.content.Context;
import android.content.Intent;
import android.net.Uri;
import android.os.Bundle;
import android.webkit.WebView;
import harbor.android.Door;
import harbor.android.Failure;
import harbor.android.HarborApp;
import harbor.android.NodeService;
import harbor.android.NodeState;
import harbor.android.Preferences;
import harbor.android.R;
import harbor.android.Trouble;
import harbor.android.notice.MessageNotices;
import harbor.android.screen.Stage.Choice;
import harbor.android.store.Vault;
import harbor.node.link.badge.BadgeLink;
import harbor.room.identity.PrintedBadge;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The app's one screen. What it shows follows from the state in {@link HarborApp}. */
@SuppressWarnings("NullAway.Init") // Android makes the object, and onCreate sets it up.
public final class MainActivity extends Activity {
  /** Any app may start this activity, so nothing but a room's id gets into the page's address. */
  private static final Pattern ROOM = Pattern.compile("![0-9a-f]{40}:harbor");

  private static final String ROOM_SCHEME = "room";

  private final Runnable redraw = this::draw;
  private final Asking asking = new Asking(this);
  private final Set<Trouble> dismissed = EnumSet.noneOf(Trouble.class);
  private HarborApp app;
  private Preferences preferences;
  private Stage stage;
  private @Nullable String wantedRoom;
  private boolean rescanning;

  /**
   * @param room its id, or "" for wherever the app is
   */
  public static PendingIntent opening(Context context, String room) {
    Intent intent =
        new Intent(context, MainActivity.class).setData(Uri.fromParts(ROOM_SCHEME, room, null));
    return PendingIntent.getActivity(context, 0, intent, PendingIntent.FLAG_IMMUTABLE);
  }

  @Override
  protected void onCreate(@Nullable Bundle saved) {
    super.onCreate(saved);
    app = HarborApp.of(this);
    preferences = new Preferences(this);
    stage = new Stage(this, asking, redraw);
    // Also while it is hidden: the page must not outlive the node.
    app.observe(redraw);
    if (saved == null) onNewIntent(getIntent());
  }

  @Override
  protected void onNewIntent(Intent intent) {
    String room = intent.getData() == null ? "" : intent.getData().getSchemeSpecificPart();
    wantedRoom = ROOM.matcher(room).matches() ? room : null;
  }

  /** Also after each of Android's dialogs, so the service learns of a permission at once. */
  @Override
  protected void onResume() {
    super.onResume();
    app.setOnScreen(true);
    MessageNotices.clear(this);
    if (Vault.isEnrolled(this) && !rescanning) NodeService.start(this);
    draw();
    WebView web = stage.web();
    if (web != null) web.onResume();
  }

  /** A page that knows that it is hidden marks nothing as read. */
  @Override
  protected void onStop() {
    app.setOnScreen(false);
    WebView web = stage.web();
    if (web != null) web.onPause();
    super.onStop();
  }

  @Override
  protected void onDestroy() {
    app.forget(redraw);
    stage.dropPage();
    if (isFinishing()) app.offer(null);
    super.onDestroy();
  }

  private void draw() {
    NodeState state = app.state();
    BadgeLink offered = app.offered();
    if (state instanceof NodeState.Running) rescanning = false;
    if (offered != null) {
      confirm(offered.printed());
    } else if (state instanceof NodeState.Starting) {
      rescanning = false;
      stage.showCard(getString(R.string.starting), "", null, null);
    } else if (state instanceof NodeState.Failed failed && !rescanning) {
      Failure failure = failed.failure();
      card(failure.title, getString(failure.text), new Choice(failure.mend, () -> mend(failure)));
    } else if (!WebPage.canBeShown(this)) {
      Choice update = new Choice(R.string.update, asking::toUpdateWebView);
      card(R.string.no_webview, getString(R.string.no_webview_text), update);
    } else if (rescanning || !Vault.isEnrolled(this)) {
      stage.showPage(ScanSite.ORIGIN, ScanSite.PAGE);
    } else if (!(state instanceof NodeState.Running running)) {
      stopped();
    } else if (!preferences.hasExplainedPermissions()) {
      explainPermissions();
    } else {
      chat(running);
    }
  }

  /** Any app or web page can send a badge, so nothing happens before a yes. */
  private void confirm(PrintedBadge printed) {
    stage.showCard(
        getString(R.string.join_as, printed.badge().name()),
        getString(Vault.isEnrolled(this) ? R.string.replace_badge_text : R.string.join_text),
        new Choice(R.string.join, () -> NodeService.enrol(this)),
        new Choice(R.string.cancel, () -> app.offer(null)));
  }

  /** Unless its owner has stopped it, the service is on its way. */
  private void stopped() {
    Choice start = new Choice(R.string.start, () -> NodeService.start(this));
    if (preferences.isSwitchedOff())
      card(R.string.stopped, getString(R.string.stopped_text), start);
    else stage.showCard(getString(R.string.starting), "", null, null);
  }

  private void explainPermissions() {
    String reasons =
        getString(Asking.bluetoothReason()) + "\n\n" + getString(R.string.why_notifications);
    card(
        R.string.permissions,
        reasons,
        new Choice(
            R.string.go_on,
            () -> {
              preferences.notePermissionsExplained();
              asking.atFirstStart();
            }));
  }

  private void chat(NodeState.Running running) {
    Door door = running.door();
    WebPage page = stage.showPage(door.origin(), door.origin() + "/#token=" + door.token());
    if (!app.isOnScreen()) page.view.onPause();
    if (wantedRoom != null) page.go("/room/" + wantedRoom);
    wantedRoom = null;

    List<Trouble> troubles = Trouble.find(this, running.pulse());
    dismissed.retainAll(troubles);
    troubles.removeAll(dismissed);
    if (troubles.isEmpty()) stage.hideBanner();
    else warn(troubles.get(0));
  }

  private void warn(Trouble trouble) {
    Runnable dismiss =
        () -> {
          dismissed.add(trouble);
          draw();
        };
    Runnable mend =
        () -> {
          asking.toMend(trouble);
          // Android does not tell an app whether its user chose to stay connected.
          if (trouble == Trouble.WIFI_WITHOUT_INTERNET) dismiss.run();
        };
    stage.showBanner(
        trouble.text, new Choice(trouble.mend, mend), new Choice(R.string.not_now, dismiss));
  }

  private void mend(Failure failure) {
    switch (failure) {
      case NO_ROOM, OTHER -> NodeService.start(this);
      case DAMAGED, TOO_OLD -> NodeService.startAfresh(this);
      case PORT_TAKEN -> {
        preferences.forgetPort();
        NodeService.start(this);
      }
      case KEY_LOST, KEY_TOO_OLD -> {
        rescanning = true;
        draw();
      }
    }
  }

  private void card(int title, String text, Choice choice) {
    stage.showCard(getString(title), text, choice, null);
  }

  @Override
  public void onRequestPermissionsResult(int request, String[] permissions, int[] results) {
    asking.permissionsAnswered(request);
    draw();
  }

  @Override
  protected void onActivityResult(int request, int outcome, @Nullable Intent result) {
    asking.activityAnswered(request, result);
  }

  @Override
  @SuppressWarnings("deprecation") // Its successor came with API 33, and the app has not opted in.
  public void onBackPressed() {
    WebView web = stage.web();
    if (app.offered() != null) app.offer(null);
    else if (web != null && web.canGoBack()) web.goBack();
    else moveTaskToBack(true);
  }
}
