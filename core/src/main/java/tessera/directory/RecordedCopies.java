package tessera.directory;

import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tessera.api.Report;
import tessera.app.Rejection;
import tessera.base.ServerId;

/** The kept copies that each server has reported since it last registered. */
final class RecordedCopies {
  private final TreeMap<String, Report.KeptCopy> byName = new TreeMap<>();
  private final SerializedTable serialized = new SerializedTable();

  Optional<Rejection> record(DirectoryChange.RecordCopies report, @Nullable FleetPosition sender) {
    if (sender == null || !sender.server().member().equals(report.member())) {
      return ChangeRejection.STALE.because("another incarnation is registered");
    }
    removeThoseOn(report.member().server()::equals);
    report.copies().forEach(this::add);
    return Optional.empty();
  }

  void add(Report.KeptCopy copy) {
    byName.put(copy.board(), copy);
    serialized.put(copy.board(), copy);
  }

  void removeThoseOn(Predicate<ServerId> lanes) {
    for (Report.KeptCopy copy : all()) {
      if (lanes.test(copy.server())) {
        byName.remove(copy.board());
        serialized.put(copy.board(), null);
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
