package tessera.control.survey;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tessera.api.Command;
import tessera.api.Command.Survey.Subject;
import tessera.api.KeptCopyName;
import tessera.api.Report;
import tessera.base.ServerId;
import tessera.directory.Directory;
import tessera.directory.DirectoryApp;
import tessera.directory.FleetPosition;
import tessera.routing.TimeoutQueue;

/**
 * Gathers the fleet's kept copies from the servers that have them. A survey only counts them, so
 * that it stays small, and usually finds no server to ask. The directory's record stands in for a
 * silent server.
 */
public record CopyLister(ServerId self, FleetSurvey fleetSurvey, TimeoutQueue deadlines) {
  /** Once this many are listed, the copies of further servers are only counted. */
  private static final int MAX_LISTED = 50_000;

  /** A list of the boards waits no longer than this for silent servers. */
  private static final long MAX_SURVEY_MILLIS = 1_000;

  /**
   * Finds the copies of all servers. A removed server counts only if it answers, because no backup
   * could be made while it is off.
   */
  public void listAll(
      Directory directory, long deadlineNanos, Consumer<List<Report.KeptCopy>> done) {
    Stream<ServerId> mayRun =
        directory.positions().stream().filter(it -> !it.isDown()).map(FleetPosition::id);
    List<Report.KeptCopy> recorded =
        directory.keptCopies().stream().filter(it -> !directory.isRemoved(it.server())).toList();
    // A holder that has just returned has yet to hear of a deletion.
    Consumer<List<Report.KeptCopy>> undeleted =
        all ->
            done.accept(all.stream().filter(it -> !directory.isDeletedCopy(it.board())).toList());
    long leftMillis = NANOSECONDS.toMillis(deadlineNanos - deadlines.nanos());
    fleetSurvey.gather(
        Stream.concat(mayRun, Stream.of(self)).distinct().toList(),
        // Without a subject, each server would list its unhealthy replicas.
        List.of(new Subject(DirectoryApp.GROUP.number(), Long.MAX_VALUE)),
        Math.min(MAX_SURVEY_MILLIS, leftMillis / 2),
        findings -> list(recorded, findings.vitals(), deadlineNanos, undeleted));
  }

  /** Asks the servers that have counted any copies, and calls back before the deadline. */
  public void list(
      List<Report.KeptCopy> recorded,
      List<Report.Vitals> counts,
      long deadlineNanos,
      Consumer<List<Report.KeptCopy>> done) {
    var holders = new TreeMap<ServerId, Integer>();
    int listed = 0;
    for (Report.Vitals vitals : counts) {
      if (vitals.lostCopies() > 0
          && listed < MAX_LISTED
          && holders.put(vitals.server(), vitals.lostCopies()) == null) {
        listed += vitals.lostCopies();
      }
    }
    var copies = new ArrayList<>(recorded);
    Set<ServerId> haveNone =
        counts.stream()
            .filter(it -> it.lostCopies() == 0)
            .map(Report.Vitals::server)
            .collect(toSet());
    copies.removeIf(copy -> haveNone.contains(copy.server().host()));
    if (holders.isEmpty()) {
      done.accept(sorted(copies));
      return;
    }
    long dueNanos = deadlineNanos - (deadlineNanos - deadlines.nanos()) / 4;
    for (ServerId holder : List.copyOf(holders.keySet())) {
      fleetSurvey.call(
          List.of(holder),
          new Command.ListCopies(),
          dueNanos,
          answer -> {
            if (answer instanceof Report.Copies theirs) {
              copies.removeIf(copy -> copy.server().sameHost(holder));
              copies.addAll(theirs.copies());
            }
            holders.remove(holder);
            if (holders.isEmpty()) {
              done.accept(sorted(copies));
            }
          });
    }
  }

  /** Lists a copy once, under the server that has most of it, and else the one that made it. */
  private static Report.KeptCopy merged(List<Report.KeptCopy> held) {
    List<Report.KeptCopy> bestFirst =
        held.stream()
            .sorted(
                Comparator.comparingLong(
                        (Report.KeptCopy it) -> -held.stream().filter(it::covers).count())
                    .thenComparing(it -> !KeptCopyName.mayBeOn(it.board(), it.server()))
                    .thenComparing(Report.KeptCopy::server))
            .toList();
    return bestFirst
        .get(0)
        .withDuplicatesOn(bestFirst.stream().skip(1).map(Report.KeptCopy::server).toList());
  }

  private static List<Report.KeptCopy> sorted(List<Report.KeptCopy> copies) {
    return copies.stream()
        .collect(groupingBy(Report.KeptCopy::board, LinkedHashMap::new, toList()))
        .values()
        .stream()
        .map(CopyLister::merged)
        .sorted(
            Comparator.comparing(Report.KeptCopy::original).thenComparing(Report.KeptCopy::server))
        .toList();
  }
}
