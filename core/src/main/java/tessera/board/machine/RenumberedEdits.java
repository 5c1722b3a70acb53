package tessera.board.machine;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.api.EditId;
import tessera.base.Decoder;
import tessera.base.Encoder;

/**
 * What a board keeps for good of the edits that a survivor had not delivered at an accepted loss.
 * The lost servers may have rejected any of them as held, and its client may try it again under a
 * new name long after the {@link DedupTable} has forgotten it.
 *
 * <p>This is replicated state: it changes only in the group's order.
 */
final class RenumberedEdits {
  /** A replica that is cut off logs far fewer edits, and those are its last. */
  private static final int MAX_EDITS = 1 << 14;

  private record Applied(long name, long seq, long fingerprint) {}

  private List<Renumbering> renumberings = List.of();
  private List<Applied> edits = List.of();
  private long digest;

  /** Takes the edits from a table that has just been renumbered. */
  void add(Renumbering renumbering, DedupTable table) {
    var all = new ArrayList<>(edits);
    table.forEachOutcome(
        (id, atMillis, outcome) -> {
          if (outcome.seq() > renumbering.firstSeq()) {
            all.add(new Applied(Digests.of(id), outcome.seq(), outcome.fingerprint()));
          }
        });
    all.sort(Comparator.comparingLong(Applied::seq).thenComparingLong(Applied::name));
    set(
        Stream.concat(renumberings.stream(), Stream.of(renumbering)).toList(),
        all.subList(Math.max(0, all.size() - MAX_EDITS), all.size()));
  }

  List<Renumbering> renumberings() {
    return renumberings;
  }

  @Nullable EditOutcome find(EditId id) {
    long name = Digests.of(id);
    return edits.stream()
        .filter(edit -> edit.name() == name)
        .reduce((earlier, later) -> later)
        .map(edit -> EditOutcome.appliedAt(edit.seq(), edit.fingerprint()))
        .orElse(null);
  }

  /** It is 0 for a board that has renumbered nothing. */
  long digest() {
    return digest;
  }

  void write(Encoder out) {
    out.list(renumberings, (each, to) -> to.number(each.keptSeq()).number(each.firstSeq()));
    out.list(
        edits,
        (edit, to) -> to.fixed64(edit.name()).number(edit.seq()).fixed64(edit.fingerprint()));
  }

  void read(Decoder in, String board) {
    set(
        in.list(from -> new Renumbering(board, from.number(), from.number())),
        in.list(from -> new Applied(from.fixed64(), from.number(), from.fixed64())));
  }

  private void set(List<Renumbering> allRenumberings, List<Applied> allEdits) {
    renumberings = List.copyOf(allRenumberings);
    edits = List.copyOf(allEdits);
    digest =
        renumberings.stream().mapToLong(it -> Digests.of(it.keptSeq(), it.firstSeq(), 0)).sum()
            + edits.stream()
                .mapToLong(it -> Digests.of(it.name(), it.seq(), it.fingerprint()))
                .sum();
  }
}
