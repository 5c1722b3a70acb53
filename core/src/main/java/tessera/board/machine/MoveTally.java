package tessera.board.machine;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.api.EditId;
import tessera.api.Eras;
import tessera.api.SavedTally;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.MalformedException;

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
   * Sets the eras before a restore apart from the new cluster's, which are counted from 0 again.
   */
  private static final long BEFORE_RESTORE = 1L << 62;

  // These share a number, of which earlier formats have only the first.
  private static final int HAD_LOSS = 1;
  private static final int CARRIED_OVER = 2;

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

  /** A partner's runs. The last one changes in place, and is absent while its count is 0. */
  private static final class Partner {
    final String name;
    List<Run> earlier = List.of();
    long ownEra;
    long partnerEra;
    long count;
    long sum;
    long firstSeq;
    long lastSeq;

    Partner(String name) {
      this.name = name;
    }

    List<Run> runs() {
      var runs = new ArrayList<>(earlier);
      if (count != 0) {
        runs.add(last());
      }
      return runs;
    }

    void write(Encoder out) {
      out.string(name).number(earlier.size() + (count == 0 ? 0L : 1L));
      for (int i = 0; i < earlier.size(); i++) {
        earlier.get(i).write(out);
      }
      if (count != 0) {
        last().write(out);
      }
    }

    Run last() {
      return new Run(ownEra, partnerEra, count, sum, firstSeq, lastSeq);
    }

    void append(Run run) {
      if (count != 0) {
        earlier = runs();
      }
      ownEra = run.ownEra;
      partnerEra = run.partnerEra;
      count = run.count;
      sum = run.sum;
      firstSeq = run.firstSeq;
      lastSeq = run.lastSeq;
    }

    void renumber(Renumbering renumbering) {
      List<Run> runs = runs();
      earlier = List.of();
      count = 0;
      for (Run run : runs) {
        append(run);
        firstSeq = renumbering.of(firstSeq);
        lastSeq = renumbering.of(lastSeq);
      }
    }
  }

  private final OrderedTable<String, Partner> byPartner =
      new OrderedTable<>() {
        @Override
        String keyOf(Partner partner) {
          return partner.name;
        }

        @Override
        int hashOf(String name) {
          return (int) Digests.of(name.hashCode(), 0, 0);
        }
      };

  private int entries;
  private long digest;
  private boolean hasOverflowed;
  private boolean lacksOldEdits;
  private boolean hadLossBeforeCounting;
  private boolean isCarriedOver;

  public static long hashOf(EditId id) {
    return Digests.of(id);
  }

  /** In the order of their names. */
  public List<String> partners() {
    return byPartner.stream().map(partner -> partner.name).sorted().toList();
  }

  /** Oldest first. */
  public List<Run> runsWith(String partner) {
    Partner known = byPartner.get(partner);
    return known == null ? List.of() : known.runs();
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

  /** Whether the board was restored with a tally that shows all half moves from before. */
  public boolean isCarriedOver() {
    return isCarriedOver;
  }

  /** Returns all runs, for a backup. */
  public SavedTally save(boolean isRestored) {
    var runs = new ArrayList<SavedTally.Run>();
    for (String partner : partners()) {
      for (Run it : runsWith(partner)) {
        runs.add(
            new SavedTally.Run(
                partner, it.ownEra, it.partnerEra, it.count, it.sum, it.firstSeq, it.lastSeq));
      }
    }
    return new SavedTally(!lacksOldEdits && (isCarriedOver || !isRestored), List.of(), runs);
  }

  /** Begins the tally of a restored board. */
  public void carryOver(SavedTally saved) {
    isCarriedOver = saved.isWhole();
    saved.partners().forEach(this::meet);
    for (SavedTally.Run it : saved.runs()) {
      Partner partner = partnerNamed(it.partner());
      if (partner != null && it.count() > 0 && takeEntry()) {
        partner.append(
            new Run(
                it.ownEra() | BEFORE_RESTORE,
                it.partnerEra() | BEFORE_RESTORE,
                it.count(),
                it.sum(),
                it.firstSeq(),
                it.lastSeq()));
        digest += it.sum();
      }
    }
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

  /** Notes a partner, if there is room. */
  void meet(String partner) {
    var unused = partnerNamed(partner);
  }

  private @Nullable Partner partnerNamed(String name) {
    Partner partner = byPartner.get(name);
    if (partner == null && takeEntry()) {
      partner = new Partner(name);
      byPartner.insert(partner);
    }
    return partner;
  }

  void onApplied(String board, EditPart part, Eras eras, long seq) {
    long hash = hashOf(part.id());
    long ownEra = eras.of(board);
    for (String name : part.with()) {
      Partner partner = partnerNamed(name);
      if (partner == null) {
        continue;
      }
      long partnerEra = eras.of(name);
      if (partner.count != 0 && partner.ownEra == ownEra && partner.partnerEra == partnerEra) {
        partner.count++;
        partner.sum += hash;
        partner.lastSeq = seq;
        digest += hash;
      } else if (takeEntry()) {
        partner.append(new Run(ownEra, partnerEra, 1, hash, seq, seq));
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
    byPartner.forEach(partner -> partner.renumber(renumbering));
  }

  void write(Encoder out) {
    out.flag(hasOverflowed).flag(lacksOldEdits);
    out.number((hadLossBeforeCounting ? HAD_LOSS : 0) | (isCarriedOver ? CARRIED_OVER : 0));
    out.list(byPartner, Partner::write);
  }

  void read(Decoder in) {
    hasOverflowed = in.flag();
    lacksOldEdits = in.flag();
    int flags = in.int31();
    hadLossBeforeCounting = (flags & HAD_LOSS) != 0;
    isCarriedOver = (flags & CARRIED_OVER) != 0;
    for (int left = in.int31(); left > 0; left--) {
      var partner = new Partner(in.string());
      List<Run> runs = in.list(Run::read);
      if (byPartner.get(partner.name) != null || runs.stream().anyMatch(run -> run.count == 0)) {
        throw new MalformedException("a tally has a partner twice, or an empty run");
      }
      runs.forEach(partner::append);
      byPartner.insert(partner);
      entries += 1 + runs.size();
      runs.forEach(run -> digest += run.sum);
    }
  }
}
