package tessera.torture.record;

import tools.jackson.databind.JsonNode;

/**
 * One request's round trip.
 *
 * @param http the HTTP status, or {@link #NO_HTTP} over a WebSocket or without an answer
 */
public record Exchange(String server, long sent, long got, int http, JsonNode answer) {
  public static final int NO_HTTP = 0;

  /** Returns the exchange of a request whose connection broke, or whose client timed out. */
  public static Exchange lost(String server, long sent, long got, String why) {
    var answer = Json.object().put("status", "lost").put("message", why);
    return new Exchange(server, sent, got, NO_HTTP, answer);
  }

  /** The contract's status, {@code ok} for a success that has none, or {@code lost}. */
  public String status() {
    return http / 100 == 2 && !answer.has("seqs") ? "ok" : Json.text(answer, "status");
  }

  public boolean is(String status) {
    return status().equals(status);
  }

  public String reason() {
    return Json.text(answer, "reason");
  }

  /** Whether the server gave no definite answer, which can happen to any request. */
  public boolean undecided() {
    return is("refused") || is("unknown") || is("lost");
  }

  @Override
  public String toString() {
    String body = answer.toString();
    return "%s asked at %s answered %s%s at %s"
        .formatted(
            server,
            Time.show(sent),
            http == NO_HTTP ? "" : http + " ",
            body.length() > 300 ? body.substring(0, 300) + "…" : body,
            Time.show(got));
  }
}
