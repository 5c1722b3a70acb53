package tessera.group;

import java.util.List;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.ServerId;

/**
 * The servers that hold a group. A server's place in the list is its <em>rank</em>; the ordering
 * token's home is rank 0.
 */
public record Roster(List<ServerId> servers) {
  public Roster {
    servers = List.copyOf(servers);
  }

  public static Roster read(Decoder in) {
    return new Roster(in.list(ServerId::read));
  }

  public void write(Encoder out) {
    out.list(servers, ServerId::write);
  }

  public int size() {
    return servers.size();
  }

  /** Always of the roster: a majority of a view that had shrunk 5, 3, 2 would be a minority. */
  public int majority() {
    return size() / 2 + 1;
  }

  public ServerId server(int rank) {
    return servers.get(rank);
  }

  /** The server's rank, or -1 if it is not on the roster. */
  public int rankOf(ServerId server) {
    return servers.indexOf(server);
  }
}
