package tessera.fence;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import tessera.api.Standing;
import tessera.base.Address;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.directory.FenceRecord;
import tessera.log.Ledger;
import tessera.log.Log;

/**
 * The servers that fence this one, and that its directory has not recorded, as when that has no
 * majority. They are kept on disk, so that a restart does not lift the fence.
 */
final class LocalRivals {
  private static final int LEDGER = 4;

  /**
   * One such server.
   *
   * @param lifts the {@link FenceRecord#lifts} in the mirror when it was last met
   */
  record Entry(Standing rival, int lifts) {
    static Entry read(Decoder in) {
      return new Entry(Standing.read(in), in.int31());
    }

    void write(Encoder out) {
      rival.write(out);
      out.number(lifts);
    }
  }

  private final Ledger ledger;
  private final Map<Address, Entry> entries = new LinkedHashMap<>();

  /** This server's own cluster when it met them. */
  private long cluster;

  LocalRivals(Log log) {
    this.ledger = log.ledger(Log.Namespace.SERVER, LEDGER);
    byte[] state = ledger.state();
    if (state != null) {
      var in = new Decoder(state);
      cluster = in.fixed64();
      in.list(Entry::read).forEach(entry -> entries.put(entry.rival().address(), entry));
    }
  }

  List<Entry> all() {
    return entries.isEmpty() ? List.of() : List.copyOf(entries.values());
  }

  void put(long ownCluster, Standing rival, int lifts) {
    Entry known = entries.get(rival.address());
    var entry = new Entry(known == null ? rival : rival.after(known.rival()), lifts);
    if (known == null ? entries.size() < FenceRecord.MAX_RIVALS : !known.equals(entry)) {
      cluster = entries.isEmpty() ? ownCluster : cluster;
      entries.put(rival.address(), entry);
      save();
    }
  }

  void removeIf(Predicate<Entry> isOver) {
    if (entries.values().removeIf(isOver)) {
      save();
    }
  }

  void keepOnlyThoseMetIn(long ownCluster) {
    if (ownCluster != cluster) {
      removeIf(entry -> true);
    }
  }

  private void save() {
    if (entries.isEmpty()) {
      ledger.erase();
    } else {
      ledger.putState(
          new Encoder().fixed64(cluster).list(entries.values(), Entry::write).toBytes());
    }
  }
}
