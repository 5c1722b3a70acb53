package tessera.directory;

import java.util.List;
import tessera.base.Address;
import tessera.base.Member;
import tessera.base.ServerId;

/**
 * A server, as its latest start registered it.
 *
 * @param apps the users' apps that it has loaded, each with its version
 */
public record ServerEntry(Member member, Address address, String zone, List<String> apps) {
  public ServerEntry(Member member, Address address, String zone) {
    this(member, address, zone, List.of());
  }

  public ServerId id() {
    return member.server();
  }
}
