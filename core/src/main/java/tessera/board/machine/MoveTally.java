package tessera.board.machine;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.api.EditId;
import tessera.api.Eras;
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
    out.flag(hasOverflowed).flag(lacksOldEdits).flag(hadLossBeforeCounting);
    out.list(byPartner, Partner::write);
  }

  void read(Decoder in) {
    hasOverflowed = in.flag();
    lacksOldEdits = in.flag();
    hadLossBeforeCounting = in.flag();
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
