package tessera.kept;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.Event;
import tessera.api.Report;
import tessera.base.Formats;
import tessera.base.Member;
import tessera.directory.Directory;
import tessera.directory.DirectoryChange;
import tessera.directory.DirectoryMirror;
import tessera.discovery.DirectoryClient;
import tessera.runtime.Clock;

/** Tells the directory of this lane's kept copies, so that they stay listed while it is down. */
public final class CopyReporter implements DirectoryMirror.Listener {
  /** Most copies turn out to be redundant within this time. */
  private static final long DELAY_NANOS = SECONDS.toNanos(1);

  /** A list needs no directory, so it waits no longer than this for one. */
  private static final long PATIENCE_NANOS = MILLISECONDS.toNanos(250);

  /** So many fit in one change. */
  private static final int MAX_COPIES = 1_000;

  private final Member self;
  private final KeptCopies copies;
  private final DirectoryMirror mirror;
  private final DirectoryClient directory;
  private final Clock.Timer timer;
  private final Clock.Timer patienceTimer;
  private final List<Runnable> waitingLists = new ArrayList<>();

  /** What the directory has on record, or null if that is not known. */
  private @Nullable List<Report.KeptCopy> recorded = List.of();

  private boolean hasHadCopies;
  private long cluster;
  private int format;
  private boolean isReporting;

  public CopyReporter(
      Member self,
      KeptCopies copies,
      DirectoryMirror mirror,
      DirectoryClient directory,
      Clock clock) {
    this.self = self;
    this.copies = copies;
    this.mirror = mirror;
    this.directory = directory;
    this.timer = clock.timer(this::report);
    this.patienceTimer = clock.timer(this::answerLists);
    copies.useRecord(this::afterRecorded);
    copies.addListener(() -> timer.setWithin(DELAY_NANOS));
  }

  @Override
  public void onAdvanced(Event event) {
    Directory known = mirror.directory();
    if (cluster != known.cluster() || format != known.format()) {
      cluster = known.cluster();
      format = known.format();
      announce();
    }
  }

  /** Returns whether a report will follow. If not, a registration may clear this lane's record. */
  public boolean announce() {
    hasHadCopies |= !copies.listLasting().isEmpty();
    if (hasHadCopies) {
      recorded = null;
      timer.setWithin(DELAY_NANOS);
    }
    return hasHadCopies;
  }

  private void afterRecorded(Runnable list) {
    waitingLists.add(list);
    patienceTimer.setWithin(PATIENCE_NANOS);
    reportForLists();
  }

  private void reportForLists() {
    Set<String> names = recorded == null ? Set.of() : namesIn(recorded);
    if (cluster == 0 || copies.listLasting().stream().allMatch(it -> names.contains(it.board()))) {
      answerLists();
    } else {
      report();
    }
  }

  private void answerLists() {
    patienceTimer.cancel();
    List<Runnable> due = List.copyOf(waitingLists);
    waitingLists.clear();
    due.forEach(Runnable::run);
  }

  private void report() {
    if (isReporting || cluster == 0) {
      return;
    }
    List<Report.KeptCopy> now =
        copies.listLasting().stream().sorted(Comparator.comparing(Report.KeptCopy::board)).toList();
    if (!now.equals(recorded)) {
      isReporting = true;
      hasHadCopies = true;
      send(changesTowards(now).iterator(), now, cluster);
    }
  }

  /** No copy that stays may be off the record between two changes, as all-clears rely on it. */
  private List<DirectoryChange> changesTowards(List<Report.KeptCopy> now) {
    Set<Report.KeptCopy> known = recorded == null ? Set.of() : Set.copyOf(recorded);
    boolean isAddition = recorded != null && namesIn(now).containsAll(namesIn(recorded));
    List<Report.KeptCopy> rows =
        isAddition ? now.stream().filter(it -> !known.contains(it)).toList() : now;
    var changes = new ArrayList<DirectoryChange>();
    for (int from = 0; from == 0 || from < rows.size(); from += MAX_COPIES) {
      int to = Math.min(rows.size(), from + MAX_COPIES);
      boolean isRanged = !isAddition && format >= Formats.COPY_NOTES;
      changes.add(
          new DirectoryChange.RecordCopies(
              self,
              rows.subList(from, to),
              (isAddition || (!isRanged && from > 0)) ? true : null,
              isRanged && from > 0 ? rows.get(from - 1).board() : null,
              isRanged && to < rows.size() ? rows.get(to - 1).board() : null));
    }
    return changes;
  }

  private static Set<String> namesIn(List<Report.KeptCopy> rows) {
    return rows.stream().map(Report.KeptCopy::board).collect(toSet());
  }

  private void send(Iterator<DirectoryChange> changes, List<Report.KeptCopy> all, long told) {
    directory.submit(
        changes.next(),
        outcome -> {
          boolean isTaken = outcome instanceof Answer.Confirmed && told == cluster;
          if (isTaken && changes.hasNext()) {
            send(changes, all, told);
          } else {
            isReporting = false;
            recorded = isTaken ? all : null;
            timer.setWithin(DELAY_NANOS);
            if (isTaken && !waitingLists.isEmpty()) {
              reportForLists();
            }
          }
        });
  }
}
