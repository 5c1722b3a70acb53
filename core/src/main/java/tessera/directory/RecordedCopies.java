package tessera.directory;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tessera.api.Report;
import tessera.app.Rejection;
import tessera.base.ServerId;

/**
 * The kept copies that each lane has last reported. A copy has a row for each of its holders. It is
 * deleted if any row says so, and a holder's row stays until that holder has heard of it.
 */
final class RecordedCopies {
  private final TreeMap<String, Report.KeptCopy> rows = new TreeMap<>();
  private final TreeSet<String> keysByOriginal = new TreeSet<>();
  private final SerializedTable serialized = new SerializedTable();

  Optional<Rejection> record(DirectoryChange.RecordCopies report, @Nullable FleetPosition sender) {
    if (sender == null || !sender.server().member().equals(report.member())) {
      return ChangeRejection.STALE.because("another incarnation is registered");
    }
    List<String> deleted =
        report.copies().stream()
            .filter(copy -> copy.isDeleted() != null || isDeleted(copy.board()))
            .map(Report.KeptCopy::board)
            .toList();
    if (report.isSequel() == null) {
      all().stream().filter(report::replaces).forEach(this::remove);
    }
    report.copies().forEach(this::add);
    deleted.forEach(this::markDeleted);
    return Optional.empty();
  }

  Optional<Rejection> forget(DirectoryChange.ForgetCopy order, Predicate<ServerId> isRemoved) {
    List<Report.KeptCopy> holders = rowsOf(order.board());
    if (holders.isEmpty()
        || !(order.isDeleted()
            || holders.stream().map(Report.KeptCopy::server).allMatch(isRemoved))) {
      return ChangeRejection.STALE.because("that copy is not on record, or its server may return");
    }
    // No server has deleted a copy that is only struck off, and none can delete a frozen replica.
    holders.stream()
        .filter(it -> it.isDeleted() == null && (!order.isDeleted() || it.setAsideAt() == null))
        .forEach(this::remove);
    markDeleted(order.board());
    return Optional.empty();
  }

  private void markDeleted(String name) {
    rowsOf(name).forEach(row -> add(Report.KeptCopy.deleted(name, row.server())));
  }

  boolean isDeleted(String name) {
    return rowsOf(name).stream().anyMatch(row -> row.isDeleted() != null);
  }

  List<Report.KeptCopy> rowsOf(String name) {
    return List.copyOf(rows.subMap(name + " ", name + "!").values());
  }

  /** Returns the rows of the copies that were made of this board. */
  List<Report.KeptCopy> rowsFrom(String original) {
    return keysByOriginal.subSet(original + " ", original + "!").stream()
        .map(key -> requireNonNull(rows.get(key.substring(original.length() + 1))))
        .toList();
  }

  private void unindex(Report.@Nullable KeptCopy row) {
    if (row != null) {
      keysByOriginal.remove(row.original() + " " + keyOf(row));
    }
  }

  private void remove(Report.KeptCopy copy) {
    unindex(rows.remove(keyOf(copy)));
    serialized.put(keyOf(copy), null);
  }

  void add(Report.KeptCopy copy) {
    unindex(rows.put(keyOf(copy), copy));
    keysByOriginal.add(copy.original() + " " + keyOf(copy));
    serialized.put(keyOf(copy), copy);
  }

  private static String keyOf(Report.KeptCopy copy) {
    return copy.board() + " " + copy.server().name();
  }

  void removeThoseOn(Predicate<ServerId> lanes) {
    for (Report.KeptCopy copy : all()) {
      if (lanes.test(copy.server())) {
        remove(copy);
      }
    }
  }

  List<Report.KeptCopy> all() {
    return List.copyOf(rows.values());
  }

  SerializedTable serialized() {
    return serialized;
  }
}
