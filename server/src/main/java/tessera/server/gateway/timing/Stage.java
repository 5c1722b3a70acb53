package tessera.server.gateway.timing;

import java.util.List;
import java.util.Locale;

/** The stages of an edit on the server that took it, in their order. Most edits skip several. */
public enum Stage {
  SOCKET("the gateway was held up before it read the edit"),
  LANE_QUEUE("the lane's thread was busy or paused"),
  ADMISSION("the board or the server had too many open edits, or the board had to be found"),
  ORDERING("the sequencer had to give it a position"),
  OWN_DISK("this server's disk had to sync it"),
  MAJORITY("another member had to receive, sync and acknowledge it"),
  DELIVERY("it and the edits before it had to be applied"),
  VIEW_CHANGE("the board changed its members, as after a failure"),
  FORWARDED("another server, which has the board, had to do all the work"),
  OTHER_BOARDS("several boards had to vote on it, and apply it"),
  UNORDERED("it was answered without a delivery, as a resend or a refusal is"),
  GATEWAY_QUEUE("the gateway was busy or paused when the answer was ready");

  public static final List<Stage> ALL = List.of(values());

  private final String meaning;

  Stage(String meaning) {
    this.meaning = meaning;
  }

  /** Returns the name that the API and the metrics use. */
  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }

  public String meaning() {
    return meaning;
  }
}
