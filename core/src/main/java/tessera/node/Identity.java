package tessera.node;

import static tessera.base.Invariants.invariant;

import java.util.List;
import tessera.base.Address;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.ServerId;
import tessera.directory.Directory;
import tessera.directory.ServerEntry;
import tessera.group.Roster;
import tessera.log.Ledger;
import tessera.log.Log;

/**
 * What a server keeps on its own disk about itself and its cluster: enough to find its peers after
 * a total restart, when the directory may be the last to come back.
 */
final class Identity {
  private static final int FORMAT = 1;

  private final Ledger ledger;
  private final ServerId owner;
  private long cluster;
  private Roster seeds = new Roster(List.of());
  private List<ServerEntry> servers = List.of();

  /** Reads what the log holds, or claims a log that names no owner. */
  Identity(Log log, ServerId self) {
    this.ledger = log.ledger(Log.Shelf.SERVER, 0);
    byte[] state = ledger.state();
    if (state == null) {
      owner = self;
      save();
      return;
    }
    var in = new Decoder(state);
    invariant(in.number() == FORMAT, "a server's identity is in a known format");
    owner = ServerId.read(in);
    cluster = in.fixed64();
    seeds = Roster.read(in);
    servers = in.list(ServerEntry::read);
    if (ledger.wasDamaged()) {
      save();
    }
  }

  /** The name of the server that first wrote to this log. */
  ServerId owner() {
    return owner;
  }

  /** The cluster's id, or 0 if this server has yet to learn it. */
  long cluster() {
    return cluster;
  }

  /** The directory's roster; empty until the cluster is known. */
  Roster seeds() {
    return seeds;
  }

  /** The address book. Its incarnations may be old. */
  List<ServerEntry> servers() {
    return servers;
  }

  /** Keeps what a founded directory says. A mere restart of some server is not worth a write. */
  void remember(Directory directory) {
    List<ServerEntry> latest = List.copyOf(directory.servers());
    if (cluster != directory.cluster() || !placesOf(servers).equals(placesOf(latest))) {
      cluster = directory.cluster();
      seeds = directory.seeds();
      servers = latest;
      save();
    }
  }

  private record Place(ServerId id, Address address, String zone) {}

  private static List<Place> placesOf(List<ServerEntry> entries) {
    return entries.stream()
        .map(entry -> new Place(entry.id(), entry.address(), entry.zone()))
        .toList();
  }

  private void save() {
    var out = new Encoder().number(FORMAT);
    owner.write(out);
    seeds.write(out.fixed64(cluster));
    ledger.putState(out.list(servers, ServerEntry::write).toBytes());
  }
}
