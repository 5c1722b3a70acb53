package tessera.control.admin;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import tessera.api.Report;
import tessera.base.ServerId;
import tessera.directory.BoardEntry;
import tessera.directory.Directory;

/** Finds in a survey the edits that have left every replica's history before they expired. */
final class LostHistory {
  private record Cut(ServerId host, Report.Gap gap) {}

  private LostHistory() {}

  static Stream<Report.Gap> of(Directory directory, Report.Findings findings) {
    Stream<Report.Gap> sought =
        findings.replicas().stream()
            .flatMap(replica -> Stream.ofNullable(replica.lostHistory()).flatMap(List::stream));
    Stream<Report.Gap> cut =
        findings.vitals().stream()
            .flatMap(vitals -> vitals.cuts().map(gap -> new Cut(vitals.server(), gap)))
            .collect(groupingBy(it -> it.gap.board(), TreeMap::new, toList()))
            .entrySet()
            .stream()
            .flatMap(
                cuts ->
                    Stream.ofNullable(directory.board(cuts.getKey()))
                        .flatMap(board -> cutByAll(board, cuts.getValue()).stream()));
    return Stream.concat(sought, cut).distinct();
  }

  /** A member or an absentee that has not said otherwise may have the edits. */
  private static Optional<Report.Gap> cutByAll(BoardEntry board, List<Cut> cuts) {
    long first = 0;
    long last = Long.MAX_VALUE;
    for (ServerId lane :
        Stream.concat(board.roster().servers().stream(), board.absentees().stream()).toList()) {
      Optional<Cut> own = cuts.stream().filter(it -> it.host.sameHost(lane)).findAny();
      if (own.isEmpty()) {
        return Optional.empty();
      }
      first = Math.max(first, own.get().gap.firstSeq());
      last = Math.min(last, own.get().gap.lastSeq());
    }
    return first > last ? Optional.empty() : Optional.of(new Report.Gap(board.name(), first, last));
  }
}
