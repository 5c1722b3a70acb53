package tessera.directory;

import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tessera.api.Report;
import tessera.app.Rejection;
import tessera.base.ServerId;

/** The kept copies that each server has last reported. */
final class RecordedCopies {
  private final TreeMap<String, Report.KeptCopy> byName = new TreeMap<>();
  private final SerializedTable serialized = new SerializedTable();

  Optional<Rejection> record(DirectoryChange.RecordCopies report, @Nullable FleetPosition sender) {
    if (sender == null || !sender.server().member().equals(report.member())) {
      return ChangeRejection.STALE.because("another incarnation is registered");
    }
    if (report.isSequel() == null) {
      removeThoseOn(report.member().server()::equals);
    }
    report.copies().forEach(this::add);
    return Optional.empty();
  }

  Optional<Rejection> forget(DirectoryChange.ForgetCopy order, Predicate<ServerId> isRemoved) {
    Report.KeptCopy copy = byName.get(order.board());
    if (copy == null || !(order.isDeleted() || isRemoved.test(copy.server()))) {
      return ChangeRejection.STALE.because("that copy is not on record, or its server may return");
    }
    remove(copy);
    return Optional.empty();
  }

  private void remove(Report.KeptCopy copy) {
    byName.remove(copy.board());
    serialized.put(copy.board(), null);
  }

  void add(Report.KeptCopy copy) {
    byName.put(copy.board(), copy);
    serialized.put(copy.board(), copy);
  }

  void removeThoseOn(Predicate<ServerId> lanes) {
    for (Report.KeptCopy copy : all()) {
      if (lanes.test(copy.server())) {
        remove(copy);
      }
    }
  }

  List<Report.KeptCopy> all() {
    return List.copyOf(byName.values());
  }

  SerializedTable serialized() {
    return serialized;
  }
}
