package tessera.node;

import java.util.List;
import java.util.Objects;
import tessera.base.Address;
import tessera.directory.DirectoryApp;
import tessera.group.Roster;
import tessera.link.DatagramLinks;
import tessera.routing.Route;

/** The servers that hold the directory. They are given as addresses, and tell their names. */
final class Seeds {
  private final NodeConfig config;
  private final DatagramLinks links;
  private final Identity identity;

  Seeds(NodeConfig config, DatagramLinks links, Identity identity) {
    this.config = config;
    this.links = links;
    this.identity = identity;
    config.seeds().forEach(links::greet);
  }

  /** The way to the directory. Until the cluster is known, it has the seeds that have answered. */
  Route route() {
    Roster roster = identity.cluster() != 0 ? identity.seeds() : answered();
    return new Route(DirectoryApp.NAME, DirectoryApp.GROUP, roster);
  }

  /** Sorted, so that every seed makes the same roster of them, whatever its command line. */
  Roster answered() {
    return new Roster(
        config.seeds().stream()
            .map(links::serverAt)
            .filter(Objects::nonNull)
            .distinct()
            .sorted()
            .toList());
  }

  List<Address> silent() {
    return config.seeds().stream().filter(seed -> links.serverAt(seed) == null).toList();
  }

  List<Address> foreign() {
    return config.seeds().stream().filter(links::isForeign).toList();
  }

  /** Whether the seeds disown this server. One stray seed must not end a healthy server. */
  boolean disownThisServer() {
    int foreign = foreign().size();
    long others = config.seeds().stream().filter(seed -> !isSelf(seed)).count();
    return foreign > config.seeds().size() / 2 || (foreign > 0 && foreign == others);
  }

  private boolean isSelf(Address seed) {
    return seed.equals(config.advertised()) || config.name().equals(links.serverAt(seed));
  }
}
