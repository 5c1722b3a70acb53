package tessera.directory;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import tessera.app.Rejection;
import tessera.base.ServerId;
import tessera.directory.DirectoryChange.IssueEras;
import tessera.group.api.Decree;
import tessera.group.api.Roster;

/**
 * Issues boards' eras. Each lies above any that is known, and above the range of the directory's
 * ancestors, which may have issued eras that nobody remembers.
 */
public record BoardEras(Directory directory) {
  /** An era's {@code seq}s begin at its number times 2^40, and must stay below 2^53 for JSON. */
  static final int MAX_ERA = 8_190;

  /** Half of what a group orders as one message. */
  private static final int MAX_CHANGE_BYTES = 256 << 10;

  /** Returns as few changes as will hold these issues. One holds about 1,500. */
  public static List<DirectoryChange> changesFor(List<IssueEras.Issue> issues) {
    var changes = new ArrayList<DirectoryChange>();
    int from = 0;
    while (from < issues.size()) {
      int to = from;
      for (int bytes = 0; to < issues.size() && bytes < MAX_CHANGE_BYTES; to++) {
        bytes += DirectoryJson.write(issues.get(to)).length;
      }
      changes.add(new IssueEras(List.copyOf(issues.subList(from, to))));
      from = to;
    }
    return changes;
  }

  /** Says, after the board's name, why it can have no further era. */
  public Optional<String> obstacleTo(BoardEntry board, IssueEras.Issue issue) {
    return lastEra(board, issue) < MAX_ERA
        ? Optional.empty()
        : Optional.of(
            " has no era left, since the cluster has been through too many losses: export its best"
                + " copy with `tessera salvage`, and restore that into a new cluster");
  }

  Optional<Rejection> issue(IssueEras change) {
    if (directory.awaitsId()) {
      return ChangeRejection.BUSY.because("the recovered directory has yet to record its id");
    }
    boolean isNews = false;
    for (IssueEras.Issue issue : change.issues()) {
      BoardEntry old = directory.boardOf(issue.group());
      if (old != null && appliesTo(old, issue)) {
        var decree =
            new Decree(
                directory.cluster(),
                directory.seqOffset(),
                issue.starter(),
                issue.sourceEra(),
                issue.lost());
        directory.put(old.at(Roster.issued(lastEra(old, issue) + 1, issue.survivors(), decree)));
        isNews = true;
      }
    }
    return isNews ? Optional.empty() : ChangeRejection.STALE.because("those boards have changed");
  }

  private boolean appliesTo(BoardEntry board, IssueEras.Issue issue) {
    return !board.isDirectory()
        && board.founding() == null
        && board.roster().epoch() == issue.listedEpoch()
        && !issue.survivors().isEmpty()
        && ServerId.onDistinctHosts(issue.survivors())
        && obstacleTo(board, issue).isEmpty();
  }

  private int lastEra(BoardEntry board, IssueEras.Issue issue) {
    return Math.max(directory.boardErasAbove(), Math.max(board.roster().era(), issue.knownEra()));
  }
}
