package tessera.client;

import java.util.List;

/**
 * The settings of a new board.
 *
 * @param app such as {@code berth-plan}
 * @param replicas 3 to 9
 * @param affinity a hint that boards belong together, or empty
 * @param servers the roster, or empty to leave it to the cluster
 * @param init the JSON value from which the application makes the first state
 */
public record BoardSpec(
    String app, int replicas, String affinity, List<String> servers, String init) {
  public BoardSpec {
    servers = List.copyOf(servers);
    Json.checked(init);
  }

  public BoardSpec(String app, int replicas, String init) {
    this(app, replicas, "", List.of(), init);
  }

  String toJson() {
    return ("{\"app\":" + Json.quoted(app) + ",\"replicas\":" + replicas + ",\"init\":" + init)
        + (affinity.isEmpty() ? "" : ",\"affinity\":" + Json.quoted(affinity))
        + (servers.isEmpty() ? "" : ",\"servers\":" + Json.array(servers))
        + '}';
  }
}
