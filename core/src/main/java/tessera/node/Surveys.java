package tessera.node;

import java.util.function.Supplier;
import tessera.api.Siblings;
import tessera.base.Metrics;
import tessera.base.ServerId;
import tessera.control.survey.AuditCopies;
import tessera.control.survey.FleetSurvey;
import tessera.control.survey.LatencyHistogram;
import tessera.control.survey.LocalStatusReporter;
import tessera.directory.DirectoryMirror;
import tessera.directory.LocalAssignments;
import tessera.group.GroupNode;
import tessera.liveness.FailureDetector;

/** What a {@link Lane} reports of itself, and how it asks the other servers for the same. */
final class Surveys {
  final LatencyHistogram latencies;
  final LocalStatusReporter statusReporter;
  final FleetSurvey fleetSurvey;

  Surveys(
      NodeConfig config,
      GroupNode stack,
      BoardStack boardStack,
      DirectoryStack directoryStack,
      Fencing fencing,
      Supplier<AuditCopies> auditCopies,
      Siblings<Surveys> siblings) {
    ServerId name = config.name();
    Metrics metrics = stack.metrics();
    FailureDetector liveness = stack.liveness();
    DirectoryMirror mirror = directoryStack.mirror;

    this.latencies = new LatencyHistogram(stack.clock(), metrics);
    var assignments = new LocalAssignments(name, mirror);
    this.statusReporter =
        new LocalStatusReporter(
            name,
            assignments,
            mirror,
            stack.groups(),
            boardStack.boards,
            auditCopies,
            stack.log()::afterSync,
            latencies,
            liveness,
            stack.clock(),
            metrics);
    this.fleetSurvey =
        new FleetSurvey(
            name,
            siblings.map(lane -> lane.fleetSurvey),
            stack.identity()::cluster,
            statusReporter,
            fencing.meetings::report,
            directoryStack.router,
            liveness,
            directoryStack.addresses,
            boardStack.deadlines);
  }
}
