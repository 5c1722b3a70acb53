package tessera.board.machine;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tessera.api.EditId;
import tessera.api.Eras;
import tessera.base.Decoder;
import tessera.base.Encoder;

/**
 * A count and a checksum of the multi-board edits that a board has applied with each other board,
 * its <em>partner</em>. Two boards whose tallies differ have a half-applied edit, and the tallies
 * say where in their histories it is. No outcome depends on them.
 *
 * <p>This is replicated state: it changes only in the group's order.
 */
public final class MoveTally {
  /** The most runs and partners together. A tally that would need more gives up for good. */
  static final int MAX_ENTRIES = 32_768;

  private static final int ENTRY_BYTES = 112;

  /**
   * Successive edits with one partner, for which both boards voted in the same eras. A loss ends a
   * run, so the edits that it took are at the run's end however many edits follow.
   *
   * @param sum that of the edits' {@linkplain #hashOf hashes}
   */
  public record Run(
      long ownEra, long partnerEra, long count, long sum, long firstSeq, long lastSeq) {
    private static Run read(Decoder in) {
      return new Run(in.number(), in.number(), in.number(), in.fixed64(), in.number(), in.number());
    }

    private void write(Encoder out) {
      out.number(ownEra).number(partnerEra).number(count).fixed64(sum);
      out.number(firstSeq).number(lastSeq);
    }
  }

  private final Map<String, List<Run>> byPartner = new LinkedHashMap<>();
  private int entries;
  private long digest;
  private boolean hasOverflowed;
  private boolean lacksOldEdits;
  private boolean hadLossBeforeCounting;

  public static long hashOf(EditId id) {
    return Digests.streamOf(id).getAsLong();
  }

  /** In the order of their names. */
  public List<String> partners() {
    return byPartner.keySet().stream().sorted().toList();
  }

  /** Oldest first. */
  public List<Run> runsWith(String partner) {
    return byPartner.getOrDefault(partner, List.of());
  }

  public boolean hasOverflowed() {
    return hasOverflowed;
  }

  /** Whether edits may have been decided in disk format 10 or earlier. No board counts those. */
  public boolean lacksOldEdits() {
    return lacksOldEdits;
  }

  /** Whether the board had a loss before it counted any edit, and so may have lost old ones. */
  public boolean hadLossBeforeCounting() {
    return hadLossBeforeCounting;
  }

  public long bytes() {
    return (long) ENTRY_BYTES * entries;
  }

  /** It is 0 for an empty tally, so a snapshot of an older format keeps its hash. */
  long digest() {
    return digest;
  }

  void onOldEdits() {
    lacksOldEdits = true;
  }

  void onEraAfterLoss() {
    hadLossBeforeCounting |= entries == 0;
  }

  /** Notes a partner, and returns its runs, or null if there is no room. */
  @Nullable List<Run> meet(String partner) {
    return byPartner.computeIfAbsent(partner, unused -> takeEntry() ? new ArrayList<>(1) : null);
  }

  void onApplied(String board, EditPart part, Eras eras, long seq) {
    long hash = hashOf(part.id());
    long ownEra = eras.of(board);
    for (String partner : part.with()) {
      List<Run> runs = meet(partner);
      long partnerEra = eras.of(partner);
      Run last = runs == null || runs.isEmpty() ? null : runs.get(runs.size() - 1);
      if (runs != null && last != null && last.ownEra == ownEra && last.partnerEra == partnerEra) {
        runs.set(
            runs.size() - 1,
            new Run(ownEra, partnerEra, last.count + 1, last.sum + hash, last.firstSeq, seq));
        digest += hash;
      } else if (runs != null && takeEntry()) {
        runs.add(new Run(ownEra, partnerEra, 1, hash, seq, seq));
        digest += hash;
      }
    }
  }

  private boolean takeEntry() {
    hasOverflowed |= entries == MAX_ENTRIES;
    entries += hasOverflowed ? 0 : 1;
    return !hasOverflowed;
  }

  void renumber(Renumbering renumbering) {
    for (List<Run> runs : byPartner.values()) {
      runs.replaceAll(
          run ->
              new Run(
                  run.ownEra,
                  run.partnerEra,
                  run.count,
                  run.sum,
                  renumbering.of(run.firstSeq),
                  renumbering.of(run.lastSeq)));
    }
  }

  void write(Encoder out) {
    out.flag(hasOverflowed).flag(lacksOldEdits).flag(hadLossBeforeCounting);
    out.list(
        byPartner.entrySet(),
        (partner, to) -> to.string(partner.getKey()).list(partner.getValue(), Run::write));
  }

  void read(Decoder in) {
    hasOverflowed = in.flag();
    lacksOldEdits = in.flag();
    hadLossBeforeCounting = in.flag();
    for (int left = in.int31(); left > 0; left--) {
      String partner = in.string();
      List<Run> runs = new ArrayList<>(in.list(Run::read));
      byPartner.put(partner, runs);
      entries += 1 + runs.size();
      runs.forEach(run -> digest += run.sum);
    }
  }
}
