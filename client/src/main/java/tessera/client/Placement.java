package tessera.client;

import java.net.URI;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The cluster as one server described it.
 *
 * @param servers each server's address, by name
 * @param rosters each board that the token may read, with its likely sequencer first
 */
public record Placement(Map<String, URI> servers, Map<String, List<String>> rosters) {
  static Placement of(ServerMessage cluster, ServerMessage placement) {
    var servers = new LinkedHashMap<String, URI>();
    cluster.parts.forEach(server -> servers.put(server.name, URI.create(server.url)));
    var rosters = new LinkedHashMap<String, List<String>>();
    placement.parts.forEach(board -> rosters.put(board.board, board.members));
    return new Placement(
        Collections.unmodifiableMap(servers), Collections.unmodifiableMap(rosters));
  }
}
