package tessera.sim.swarm;

import static java.util.Objects.requireNonNull;
import static tessera.sim.check.Violation.require;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.stream.Stream;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Report;
import tessera.api.Request;
import tessera.base.ServerId;
import tessera.directory.BoardEntry;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.fleet.Submission;

/** Compares what the dry run of an adoption announces with what the adoption then does. */
final class AdoptionCheck {
  private static final String PROMISE = "an adoption does what its dry run says";

  /** A copy in the status of one adoptee. */
  private record Listing(ServerId adoptee, Report.KeptCopy copy) {
    boolean isSetAsideThere() {
      return copy.server().sameHost(adoptee) && copy.setAsideAt() != null;
    }

    boolean isDuplicatedThere() {
      return copy.alsoOn() != null && copy.alsoOn().stream().anyMatch(adoptee::sameHost);
    }
  }

  private final SimulatedFleet fleet;
  private final ServerId via;
  private final Report.Adoption dryRun;
  private final List<String> working;
  private final List<Listing> before;
  private final List<Report.KeptCopy> recorded;
  private final Map<ServerId, Long> beganMillis = new HashMap<>();
  private final List<SimulatedBoard> undeleted;

  /** Takes note of the fleet just before the adoption. */
  AdoptionCheck(SimulatedFleet fleet, ServerId via, Report.Adoption dryRun) {
    this.fleet = fleet;
    this.via = via;
    this.dryRun = dryRun;
    this.undeleted = List.copyOf(fleet.boards());
    List<String> listed =
        fleet.server(via).directory().boards().stream()
            .filter(board -> !board.isDirectory())
            .map(BoardEntry::name)
            .toList();
    this.working = listed.stream().filter(it -> read(it) instanceof Answer.Found).toList();
    this.before = listings().toList();
    this.recorded = List.copyOf(fleet.server(via).directory().keptCopies());
    dryRun.servers().forEach(it -> beganMillis.put(it, fleet.server(it).wallMillis()));
  }

  void requireNoOtherEffect() {
    for (String board : working) {
      Answer answer = read(board);
      require(
          !(answer instanceof Answer.Invalid) || names(board) || isDeletedMeanwhile(board),
          PROMISE,
          "%s worked, and is now %s after %s",
          board,
          answer,
          dryRun);
    }
    listings()
        .filter(it -> it.isSetAsideThere() && !wasSetAsideBefore(it) && !wasRecorded(it.copy))
        .map(Listing::copy)
        .forEach(copy -> require(names(copy.original()), PROMISE, "%s is not in %s", copy, dryRun));
  }

  /** An adoptee on an old disk gets back from their other holders the copies that it once made. */
  private boolean wasRecorded(Report.KeptCopy copy) {
    return recorded.stream()
        .anyMatch(
            it ->
                it.board().equals(copy.board())
                    && Objects.equals(it.setAsideAt(), copy.setAsideAt()));
  }

  /** A status lists each copy under one holder, and does not say when the others set it aside. */
  private boolean wasSetAsideBefore(Listing now) {
    long atMillis = requireNonNull(now.copy.setAsideAt());
    // A time that the adoptee's clock has yet to reach was noted before that clock was set back.
    boolean isOld =
        atMillis < requireNonNull(beganMillis.get(now.adoptee))
            || atMillis > fleet.server(now.adoptee).wallMillis();
    return before.stream()
        .filter(it -> it.copy.board().equals(now.copy.board()))
        .anyMatch(
            it ->
                it.isSetAsideThere()
                    || (isOld && it.adoptee.equals(now.adoptee) && it.isDuplicatedThere()));
  }

  /**
   * It ignores the server, because replicas that are adopted together may catch up from each other.
   * A replica that has delivered nothing does not know its board's name.
   */
  private boolean names(String board) {
    return dryRun.effects().stream()
        .anyMatch(it -> it.board().equals(board) || it.board().isEmpty() || board.isEmpty());
  }

  /** An operator's own deletion may overlap the adoption. One that was over before is no excuse. */
  private boolean isDeletedMeanwhile(String board) {
    return undeleted.stream().anyMatch(it -> it.name().equals(board) && fleet.isOrderedDeleted(it));
  }

  private Answer read(String board) {
    var read = new Request.Read(board, OptionalLong.empty());
    Submission attempt = fleet.planner("auditor").withAttempts(1).send(read, via);
    fleet.runUntil(attempt::isAnswered);
    return attempt.lastAnswer();
  }

  private Stream<Listing> listings() {
    return dryRun.servers().stream()
        .flatMap(
            server ->
                fleet.ask(new Command.Status(), server) instanceof Report.Fleet status
                    ? status.keptCopies().stream().map(it -> new Listing(server, it))
                    : Stream.empty());
  }
}
