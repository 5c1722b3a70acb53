package tessera.control.admin;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import tessera.api.Report;
import tessera.base.ServerId;
import tessera.control.OpenCommand;
import tessera.control.survey.FleetDiagnosis;
import tessera.control.survey.FleetSurvey;
import tessera.directory.DirectoryChange;
import tessera.directory.DirectoryMirror;
import tessera.directory.FleetPosition;

/**
 * Carries out {@code upgrade finalize}. A survey shows that each server runs as the process whose
 * build the directory has on record, and the directory then judges those records in its own order.
 */
record Finalization(DirectoryMirror mirror, FleetDiagnosis diagnosis, OpenCommand command) {
  private static final int MAX_SERVERS_NAMED = 8;

  /** The mirror must have caught up with the directory. */
  void begin() {
    int target = listed().mapToInt(it -> it.server().newestFormat()).max().orElse(0);
    int active = mirror.directory().format();
    if (target > active) {
      diagnosis.surveyAll(findings -> conclude(target, findings));
    } else {
      command.finish(
          new Report.Accepted("format " + active + " is active, and no server has a later one"));
    }
  }

  private void conclude(int target, Report.Findings findings) {
    Set<ServerId> joined = FleetSurvey.joinedAmong(findings, mirror.directory());
    List<ServerId> missing =
        listed().map(FleetPosition::id).filter(it -> !joined.contains(it)).toList();
    if (missing.isEmpty()) {
      command.change(
          new DirectoryChange.Finalize(target),
          () -> command.finish(new Report.Accepted("format " + target + " is active")));
    } else {
      command.refuse(
          "%d servers, such as %s, do not answer or have yet to join: start or remove them"
              .formatted(missing.size(), missing.stream().limit(MAX_SERVERS_NAMED).toList()));
    }
  }

  private Stream<FleetPosition> listed() {
    return mirror.directory().positions().stream().filter(mirror.directory()::isListed);
  }
}
