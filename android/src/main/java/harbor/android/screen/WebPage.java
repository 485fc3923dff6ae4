package harbor.android.screen;

import android.content.Context;
import android.content.Intent;
import android.net.Uri;
import android.webkit.PermissionRequest;
import android.webkit.RenderProcessGoneDetail;
import android.webkit.ValueCallback;
import android.webkit.WebChromeClient;
import android.webkit.WebResourceRequest;
import android.webkit.WebResourceResponse;
import android.webkit.WebSettings;
import android.webkit.WebView;
import android.webkit.WebViewClient;
import harbor.android.R;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A WebView that never leaves one origin. So only our own pages get the bridge and the camera. */
final class WebPage {
  private static final List<String> SCHEMES_FOR_OTHERS = List.of("http", "https", "mailto");

  private static final Pattern CHROME = Pattern.compile("Chrome/(\\d{1,4})");

  /** As TooOld.tsx has it. A far older one would show a blank page. */
  private static final int CHROME_MIN = 93;

  final String address;
  final WebView view;
  private final String origin;
  private final Asking asking;
  private final Runnable crashed;
  private boolean loaded;
  private @Nullable String pendingRoute;

  WebPage(Context context, String origin, String address, Asking asking, Runnable crashed) {
    this.origin = origin;
    this.address = address;
    this.asking = asking;
    this.crashed = crashed;
    view = new WebView(context);
    view.setBackgroundColor(context.getColor(R.color.page));
    WebSettings settings = view.getSettings();
    settings.setJavaScriptEnabled(true);
    settings.setDomStorageEnabled(true);
    settings.setMediaPlaybackRequiresUserGesture(false);
    settings.setAllowFileAccess(false);
    view.setWebViewClient(new Gate());
    view.setWebChromeClient(new Requests());
    view.addJavascriptInterface(new Bridge(context), Bridge.NAME);
    view.loadUrl(address);
  }

  /** False if the system's WebView is missing, switched off, being updated, or too old. */
  static boolean canBeShown(Context context) {
    try {
      Matcher chrome = CHROME.matcher(WebSettings.getDefaultUserAgent(context));
      return !chrome.find() || Integer.parseInt(chrome.group(1)) >= CHROME_MIN;
    } catch (RuntimeException missing) {
      return false;
    }
  }

  /** It waits for the page, which first has to take its token out of the address. */
  void go(String route) {
    if (loaded) view.loadUrl(origin + "/#" + route);
    else pendingRoute = route;
  }

  private boolean isOurs(Uri uri) {
    return origin.equals(uri.getScheme() + "://" + uri.getEncodedAuthority());
  }

  private final class Gate extends WebViewClient {
    @Override
    public boolean shouldOverrideUrlLoading(WebView unused, WebResourceRequest request) {
      Uri uri = request.getUrl();
      if (isOurs(uri)) return false;
      if (request.hasGesture() && SCHEMES_FOR_OTHERS.contains(String.valueOf(uri.getScheme()))) {
        asking.open(new Intent(Intent.ACTION_VIEW, uri).addCategory(Intent.CATEGORY_BROWSABLE));
      }
      return true;
    }

    @Override
    public @Nullable WebResourceResponse shouldInterceptRequest(
        WebView unused, WebResourceRequest request) {
      Uri uri = request.getUrl();
      if ("data".equals(uri.getScheme()) || "blob".equals(uri.getScheme())) return null;
      if (!isOurs(uri)) return ScanSite.nothing();
      return origin.equals(ScanSite.ORIGIN) ? ScanSite.answer(uri) : null;
    }

    @Override
    public void onPageFinished(WebView unused, String url) {
      String route = pendingRoute;
      loaded = true;
      pendingRoute = null;
      if (route != null) go(route);
    }

    /** Unless this says true, Android ends the whole process, and the node with it. */
    @Override
    public boolean onRenderProcessGone(WebView unused, RenderProcessGoneDetail detail) {
      crashed.run();
      return true;
    }
  }

  private final class Requests extends WebChromeClient {
    @Override
    public void onPermissionRequest(PermissionRequest request) {
      String[] camera = {PermissionRequest.RESOURCE_VIDEO_CAPTURE};
      if (!isOurs(request.getOrigin()) || !Arrays.equals(request.getResources(), camera)) {
        request.deny();
        return;
      }
      asking.forCamera(
          granted -> {
            if (granted) request.grant(camera);
            else request.deny();
          });
    }

    @Override
    public boolean onShowFileChooser(
        WebView unused, ValueCallback<Uri[]> chosen, FileChooserParams parameters) {
      asking.forFile(Arrays.asList(parameters.getAcceptTypes()).contains("image/*"), chosen);
      return true;
    }
  }
}
