package harbor.lab.check;

/** All that a run can break. See docs/scenarios.md. */
public enum Promise {
  WHOLE_RECORD("the record is whole"),
  STEPS_ANSWERED("every step is answered"),
  NO_REFUSAL_WITHOUT_CAUSE("no refusal without cause"),
  REFUSED_APPEARS_NOWHERE("a refused message appears nowhere"),
  ATTACKS_MADE("the attacks were made"),
  NOTHING_LOST("nothing is lost"),
  FINAL_VIEWS("every member has a final view"),
  SAME_VIEWS("the same views"),
  VIEWED_WAS_SHOWN("what is in a view was shown"),
  NO_SWAPS("messages never swap or repeat"),
  TEXTS_INTACT("texts are intact"),
  MESSAGES_IN_THEIR_ROOM("messages stay in their room"),
  READERS_DO_NOT_POST("readers do not post"),
  MEMBERS_RIGHT("the members are right"),
  NO_BAN_WITHOUT_CAUSE("nobody is banned without a ban"),
  BANS_HOLD("bans hold"),
  BANNED_REJECTED("the banned are rejected"),
  TOPIC_RIGHT("the topic is right"),
  SENT_AS_REPLIES("replies are sent as replies"),
  REPLIES_FOLLOW("replies follow what they answer"),
  SENDER_ORDER("each sender's order is kept"),
  WINDOW_CLOSES("every window closes"),
  WINDOW_STARTS_SHOWN("a window starts at a shown message"),
  WINDOW_SKIPS_LONG("a window skips only a long gap"),
  WINDOW_WHOLE("a window is whole"),
  ONLY_KNOWN_MESSAGES("only known messages are shown"),
  FORGERIES_REJECTED("forgeries are rejected"),
  NO_WITHDRAWAL_WITHOUT_CAUSE("only a ban or a kick withdraws a message"),
  LEFT_TRUTHFUL("'left' is truthful"),
  LEFT_IN_THE_END("'left' is shown in the end"),
  SURVIVES_RESTART("confirmed messages survive a restart"),
  SHOWN_TIMES_RIGHT("shown times are right"),
  ORDER_FOLLOWS_TIME("the order follows time"),
  LATENCY("latency"),
  LINKS_SHAPED("the links were shaped"),
  AIRTIME("airtime"),
  IDLE("idle"),
  RECENT("recent"),
  CAUGHT_UP("caught_up");

  private final String title;

  Promise(String title) {
    this.title = title;
  }

  public String title() {
    return title;
  }
}
