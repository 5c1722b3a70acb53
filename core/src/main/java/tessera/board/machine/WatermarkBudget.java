package tessera.board.machine;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import tessera.api.DedupWatermarks;
import tessera.api.DedupWatermarks.Client;
import tessera.api.DedupWatermarks.Tombstone;

/**
 * Bounds a backup's record of the edits that a board has decided. It has an entry for each recent
 * client, and a writer can make up any number of those.
 *
 * <p>Clients beyond the budget keep only their tombstones, as if the board had already dropped
 * them. Those still block every resend that has its {@code at}. The subjects with the most clients
 * lose their entries first.
 */
public final class WatermarkBudget {
  static final int MAX_BYTES = 16 << 20;

  /** The approximate size of a client's entry and its tombstone, excluding its name. */
  private static final int CLIENT_BYTES = 48;

  private WatermarkBudget() {}

  /** Returns watermarks within the budget that cover at least the same edits. */
  public static DedupWatermarks fit(DedupWatermarks judged) {
    if (judged.clients().stream().mapToLong(WatermarkBudget::bytesOf).sum() <= MAX_BYTES) {
      return judged;
    }
    var bySubject = new HashMap<String, List<Client>>();
    for (Client client : judged.clients()) {
      bySubject.computeIfAbsent(subjectOf(client), unused -> new ArrayList<>()).add(client);
    }
    var subjects = new ArrayList<>(bySubject.values());
    subjects.sort(
        Comparator.<List<Client>>comparingInt(List::size).thenComparing(all -> all.get(0).name()));

    var kept = new ArrayList<Client>();
    var tombstones = new ArrayList<>(judged.tombstones());
    long bytes = 0;
    for (List<Client> clients : subjects) {
      for (Client client : clients) {
        bytes += bytesOf(client);
        if (bytes <= MAX_BYTES) {
          kept.add(client);
        } else {
          tombstones.add(tombstoneOf(client, judged.floorMillis()));
        }
      }
    }
    tombstones.sort(Comparator.comparingLong(Tombstone::toMillis));
    var forgotten = new ForgottenEdits();
    tombstones.forEach(forgotten::add);
    forgotten.compact(Timestamps.NONE);
    return new DedupWatermarks(judged.floorMillis(), kept, forgotten.tombstones());
  }

  /** Most clients have tombstones already, but not those of open commits or of disk format 6. */
  private static Tombstone tombstoneOf(Client client, long floorMillis) {
    long toMillis = client.latestAtMillis();
    long fromMillis = floorMillis == 0 ? toMillis : Math.min(floorMillis, toMillis);
    return new Tombstone(Tombstone.keyOf(client.name()), client.n(), fromMillis, toMillis);
  }

  private static long bytesOf(Client client) {
    return (long) CLIENT_BYTES + client.name().getBytes(UTF_8).length;
  }

  /** Takes apart what {@link ClientOutcomes#nameIn} has joined. */
  private static String subjectOf(Client client) {
    String name = client.name();
    int start = name.indexOf(':') + 1;
    return name.substring(start, start + Integer.parseInt(name, 0, start - 1, 10));
  }
}
