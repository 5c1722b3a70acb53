package tessera.control.survey;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tessera.api.Command.Survey.RollCall;
import tessera.api.Command.Survey.Subject;
import tessera.api.Report;
import tessera.base.ServerId;
import tessera.directory.BoardEntry;
import tessera.directory.Directory;
import tessera.directory.DirectoryApp;
import tessera.directory.DirectoryMirror;
import tessera.directory.FleetPosition;
import tessera.routing.TimeoutQueue;

/**
 * Finds the boards that lack a majority, within one command's time, by surveying the fleet twice.
 * The first survey is cheap, because working replicas report nothing, but it only identifies
 * suspects. The second asks every server about those boards.
 */
public record FleetDiagnosis(
    ServerId self,
    DirectoryMirror mirror,
    FleetSurvey fleetSurvey,
    TimeoutQueue deadlines,
    long deadlineNanos) {
  /**
   * This is long enough to detect that a server is down, and short enough for an operator to wait.
   */
  private static final long MAX_SURVEY_MILLIS = 3_000;

  /** The most boards that one command has every server report on, so that its request is small. */
  static final int MAX_EXAMINED = 4_096;

  /** This many other servers try to reach the servers that do not answer this one. */
  private static final int RELAYS = 3;

  /** The same for {@code accept-loss}, where one overlooked server can cost confirmed edits. */
  private static final int RELAYS_BEFORE_LOSS = 64;

  /**
   * Waits for silent servers in the first survey, unless they are known to be down.
   *
   * @param named servers to ask even if they have been removed
   */
  public void diagnose(
      List<ServerId> named,
      Function<SurveyAnalysis, List<BoardEntry>> suspectsIn,
      Consumer<SurveyAnalysis> then) {
    screen(
        named,
        server -> !isKnownDown(server),
        first -> examine(first, suspectsIn.apply(first), first::hasAnswered, RELAYS, then));
  }

  /** Waits for silent servers in the second survey, which alone decides whether there is a loss. */
  public void diagnoseLoss(
      List<ServerId> named,
      Predicate<ServerId> isAwaited,
      Function<SurveyAnalysis, List<BoardEntry>> suspectsIn,
      Consumer<SurveyAnalysis> then) {
    screen(
        named,
        unused -> false,
        first -> examine(first, suspectsIn.apply(first), isAwaited, RELAYS_BEFORE_LOSS, then));
  }

  /**
   * Asks each listed server for its unhealthy replicas, and waits unless it is known to be down.
   */
  public void surveyAll(Consumer<Report.Findings> then) {
    fleetSurvey.gatherPatiently(
        listedServers().toList(),
        List.of(),
        surveyMillis(1, 2),
        server -> !isKnownDown(server),
        then);
  }

  /** Reports whether these servers have all offered a recovered directory what it has lost. */
  public void checkOffers(List<ServerId> servers, Consumer<Boolean> areComplete) {
    Directory copy = mirror.directory();
    fleetSurvey.callRoll(
        servers,
        new RollCall(copy.eraNumber(), copy.roster().servers(), null),
        surveyMillis(1, 4),
        found -> areComplete.accept(found.containsAll(servers)));
  }

  /** Returns the given fraction of the remaining time, up to the limit for a survey. */
  public long surveyMillis(int numerator, int denominator) {
    long leftMillis = NANOSECONDS.toMillis(deadlineNanos - deadlines.nanos());
    return Math.min(MAX_SURVEY_MILLIS, leftMillis * numerator / denominator);
  }

  public boolean isKnownDown(ServerId server) {
    FleetPosition position = mirror.directory().position(server);
    return position != null && position.isDown();
  }

  private void screen(
      List<ServerId> named, Predicate<ServerId> isAwaited, Consumer<SurveyAnalysis> then) {
    List<ServerId> servers = Stream.concat(listedServers(), named.stream()).distinct().toList();
    fleetSurvey.gatherPatiently(
        servers,
        List.of(),
        surveyMillis(1, 2),
        isAwaited,
        findings -> then.accept(new SurveyAnalysis(mirror.directory(), servers, findings)));
  }

  private void examine(
      SurveyAnalysis first,
      List<BoardEntry> suspects,
      Predicate<ServerId> isAwaited,
      int maxRelays,
      Consumer<SurveyAnalysis> then) {
    if (suspects.isEmpty()) {
      then.accept(first);
      return;
    }
    List<BoardEntry> boards =
        suspects.stream()
            .sorted(Comparator.comparing(board -> !board.isDirectory()))
            .limit(MAX_EXAMINED)
            .toList();
    // The directory's replicas tell whether this mirror is up to date.
    List<Subject> subjects =
        Stream.concat(
                boards.stream(), Stream.ofNullable(mirror.directory().board(DirectoryApp.NAME)))
            .map(board -> new Subject(board.group().number(), board.roster().epoch()))
            .distinct()
            .toList();
    List<ServerId> servers = fleetSurvey.withUnlistedPeers(first.servers());
    fleetSurvey.gatherPatiently(
        servers,
        subjects,
        surveyMillis(1, 2),
        isAwaited,
        direct ->
            relay(
                servers,
                subjects,
                direct,
                maxRelays,
                relayed -> then.accept(first.examined(boards, relayed, mirror))));
  }

  /**
   * Has servers that answered this survey ask those that did not. The first survey cannot choose
   * either of them, because links fail and recover between the two.
   */
  private void relay(
      List<ServerId> servers,
      List<Subject> subjects,
      Report.Findings direct,
      int maxRelays,
      Consumer<FleetSurvey.Relayed> then) {
    List<ServerId> silent = FleetSurvey.silentAmong(servers, direct);
    List<ServerId> relays =
        Stream.concat(mirror.directory().roster().servers().stream(), servers.stream())
            .distinct()
            .filter(server -> servers.contains(server) && !silent.contains(server))
            .filter(server -> !server.equals(self))
            .limit(maxRelays)
            .toList();
    fleetSurvey.gatherThroughRelays(direct, relays, silent, subjects, surveyMillis(2, 3), then);
  }

  /**
   * Returns the servers in order of their numbers, so that successive surveys are split alike and
   * reuse the same links.
   */
  private Stream<ServerId> listedServers() {
    Directory copy = mirror.directory();
    return Stream.concat(
        copy.positions().stream()
            .filter(position -> copy.isListed(position))
            .sorted(Comparator.comparingInt(FleetPosition::number))
            .map(FleetPosition::id),
        copy.unregisteredSeeds());
  }
}
