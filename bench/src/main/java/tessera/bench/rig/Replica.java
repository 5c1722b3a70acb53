package tessera.bench.rig;

import java.net.URI;
import java.util.HashMap;
import java.util.Map;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** One replica, as its own server describes it. */
public record Replica(
    long view, int members, String sequencer, long seq, String hash, boolean member) {
  /** Returns a server's replicas by board, or an empty map if it does not answer. */
  public static Map<String, Replica> allOn(Admin admin, URI server) {
    String listing = admin.get(server, "/v1/replicas").join().orElse("{}");
    var replicas = new HashMap<String, Replica>();
    for (JsonNode replica : JsonMapper.shared().readTree(listing).path("replicas")) {
      replicas.put(
          replica.path("board").asString(),
          new Replica(
              replica.path("view").asLong(0),
              replica.path("members").size(),
              replica.path("sequencer").asString(""),
              replica.path("seq").asLong(),
              replica.path("hash").asString(),
              replica.path("status").asString("").equals("member")));
    }
    return replicas;
  }
}
