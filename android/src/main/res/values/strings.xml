<?xml version="1.0" encoding="utf-8"?>
<resources>
  <string name="app_name" translatable="false">Harbor</string>

  <string name="channel_status">Harbor is running</string>
  <string name="channel_mentions">Mentions, replies and announcements</string>
  <string name="channel_urgent">Urgent announcements</string>
  <string name="channel_messages">Other messages</string>
  <string name="invites_you">Invites you to talk</string>
  <string name="sender_in_room">%1$s in %2$s</string>
  <string name="nothing_unsent">No messages are waiting</string>
  <plurals name="unsent">
    <item quantity="one">%d message has not left this phone</item>
    <item quantity="other">%d messages have not left this phone</item>
  </plurals>
  <string name="online">Connected to the event’s server</string>
  <string name="nobody_near">Nobody is in reach</string>
  <plurals name="near">
    <item quantity="one">%d device in reach</item>
    <item quantity="other">%d devices in reach</item>
  </plurals>
  <string name="not_running">Nothing is sent or received. Tap to mend it.</string>
  <string name="stop">Stop</string>

  <string name="not_a_badge">That is not the code of a Harbor badge.</string>
  <string name="damaged_badge">This code is damaged, or needs a newer version of Harbor.</string>
  <string name="machines_badge">This badge is for one of the event’s servers, not for a phone.</string>
  <string name="join_as">Join as %s?</string>
  <string name="join_text">Go on only if this is your own badge. You can change the name later.</string>
  <string name="replace_badge_text">This phone already has a badge, and this one would replace it. If it is for another person or event, your rooms are hidden, and your unsent messages are not sent, until you scan your own badge again.</string>
  <string name="join">Join</string>
  <string name="cancel">Cancel</string>

  <string name="permissions">Chat without the internet</string>
  <string name="why_bluetooth">Harbor passes messages from phone to phone by Bluetooth. For that, let it find and connect to nearby devices.</string>
  <string name="why_location">Harbor passes messages from phone to phone by Bluetooth. This version of Android allows that only with the location permission. Harbor never asks where you are.</string>
  <string name="why_notifications">Notifications tell you of mentions, and of messages that have not yet left your phone.</string>
  <string name="why_camera">Harbor uses the camera to read the code on your badge. It keeps no picture.</string>
  <string name="only_in_settings">Android no longer lets Harbor ask. You can allow it in the settings, under Permissions.</string>
  <string name="open_settings">Open settings</string>
  <string name="go_on">Continue</string>
  <string name="not_now">Not now</string>
  <string name="no_app_for_that">No app on this phone can open that.</string>

  <string name="storage_full">The phone’s storage is full. Harbor cannot send or receive.</string>
  <string name="bluetooth_refused">Harbor may not use Bluetooth, so it needs Wi-Fi or the internet.</string>
  <string name="bluetooth_off">Bluetooth is off, so Harbor needs Wi-Fi or the internet.</string>
  <string name="location_off">While Location is off, Android lets Bluetooth find no phones.</string>
  <string name="notifications_off">Notifications are off. You will not hear of mentions or announcements.</string>
  <string name="background_refused">Android will stop Harbor when you leave the app, unless you let it run in the background.</string>
  <string name="battery_optimised">To save battery, Android may hold back messages while the screen is off. Let Harbor run in the background.</string>
  <string name="wifi_port_taken">Another app keeps Harbor from using the Wi-Fi. Close other apps that share files or chat nearby.</string>
  <string name="wifi_without_internet">Harbor works on Wi-Fi that has no internet, but Android may not rejoin it. Choose the event’s Wi-Fi in the settings, and answer that you want to stay connected.</string>
  <string name="wifi_settings">Wi-Fi settings</string>
  <string name="free_space">Free some space</string>
  <string name="allow">Allow</string>
  <string name="turn_on">Turn on</string>

  <string name="starting">Starting…</string>
  <string name="stopped">Harbor is off</string>
  <string name="stopped_text">Nothing is sent or received until it runs.</string>
  <string name="start">Start</string>
  <string name="try_again">Try again</string>
  <string name="no_webview">Android System WebView needs an update</string>
  <string name="no_webview_text">Harbor shows its chat with it. Update it or switch it on, or use the event’s web address in another browser.</string>
  <string name="update">Update</string>
  <string name="no_room">The phone’s storage is full</string>
  <string name="no_room_text">Harbor needs a little room to start. Free some space, and it goes on by itself.</string>
  <string name="port_taken">Another app is in the way</string>
  <string name="port_taken_text">It holds the port that Harbor uses on this phone. Harbor keeps trying. If you move to another port, your messages stay, but drafts and anything still marked “sending” are left behind.</string>
  <string name="port_taken_mend">Use another port</string>
  <string name="key_lost">This phone has lost its key</string>
  <string name="key_lost_text">Harbor keeps trying. If the key does not come back, scan your badge again. Your messages are kept.</string>
  <string name="key_lost_mend">Scan your badge</string>
  <string name="damaged">Harbor’s storage is damaged</string>
  <string name="damaged_text">If you start afresh, your rooms come back from other phones. Messages that had not left this phone do not.</string>
  <string name="damaged_mend">Start afresh</string>
  <string name="too_old">An older Harbor saved your messages</string>
  <string name="key_too_old_text">This version cannot read them, and none of them will be shown or sent. Scan your badge again to start afresh.</string>
  <string name="too_old_text">This version cannot read them. They are not damaged, and stay on this phone if you start afresh, but none of them will be shown or sent.</string>
  <string name="failed">Harbor cannot run</string>
  <string name="failed_text">Something on this phone failed. Nothing has been deleted. If trying again does not help, restart the phone.</string>
</resources>
