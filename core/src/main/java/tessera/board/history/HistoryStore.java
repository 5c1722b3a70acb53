package tessera.board.history;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static tessera.log.FoundHistories.OF_A_COPY;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.api.Request;
import tessera.archive.Archive;
import tessera.archive.ArchiveStream;
import tessera.base.CopyRoom;
import tessera.base.Encoder;
import tessera.base.Formats;
import tessera.group.api.Group;
import tessera.group.api.GroupId;
import tessera.group.api.SetAsideCopy;
import tessera.log.FoundHistories;
import tessera.log.FoundHistories.Found;
import tessera.log.Ledger;
import tessera.log.Log;
import tessera.log.SharedHistory;
import tessera.migration.HistoryImport;
import tessera.migration.ImportQueue;
import tessera.runtime.Clock;

/** What the histories of all a node's replicas share. */
public final class HistoryStore {
  /** Reads a page from a group's other members. */
  public interface PeerPages {
    void read(Group group, Request.History page, Consumer<PeerHistory.Page> done);
  }

  private final Archive archive;
  private final Log log;
  private final HistoryBudget budget;

  /** Two servers would block each other if reads from peers took the turns that serve peers. */
  private final HistoryBudget peerBudget = new HistoryBudget();

  private final Encoder scratch = new Encoder();

  /** The ledgers that the log had at the start, and that no replica has claimed yet. */
  private final Set<Integer> unclaimed;

  private final Map<Integer, List<Found>> found;
  private final ParkedHistories parked = new ParkedHistories();
  private final ImportQueue imports;
  private final CopyRoom copyRoom;
  private final BaseMaker baseMaker;
  private PeerPages peerPages =
      (group, page, done) -> done.accept(PeerHistory.Page.empty(PeerHistory.Verdict.DISCARDED));

  public HistoryStore(
      Archive archive, Log log, HistoryBudget budget, CopyRoom copyRoom, Clock clock) {
    this.copyRoom = copyRoom;
    this.baseMaker = new BaseMaker(copyRoom);
    this.archive = archive;
    this.log = log;
    this.budget = budget;
    this.unclaimed = new TreeSet<>(log.ledgers(Log.Namespace.HISTORY));
    this.imports = new ImportQueue(clock);
    Archive.LEDGERS.forEach(unclaimed::remove);
    unclaimed.remove(Archive.TIME_LEDGER);
    unclaimed.remove(SharedHistory.FOUND_AGAIN);
    unclaimed.remove(FoundHistories.LEDGER);
    var list = new FoundHistories(log);
    list.eraseStaleKeys();
    list.save();
    this.found = list.all().stream().collect(groupingBy(Found::group, HashMap::new, toList()));
  }

  private List<Found> foundOf(int group) {
    return found.getOrDefault(group, List.of());
  }

  FormerHistories formerOf(int owner) {
    var former = new FormerHistories(this, owner);
    for (Found each : foundOf(owner)) {
      if (claim(each.ledger())) {
        former.add(each.ledger(), each.mark(), openFormer(each.ledger()));
      }
    }
    return former;
  }

  /** Returns a blank ledger, which later starts find among the owner's former histories. */
  int listSpared(int owner, long mark) {
    return new FoundHistories(log).addSpared(owner, mark);
  }

  void relist(Found former) {
    new FoundHistories(log).put(former);
  }

  ArchiveStream openFormer(int ledger) {
    return archive.open(log.ledger(Log.Namespace.HISTORY, ledger), KeptHistory.NO_OWNER);
  }

  /**
   * Parks the histories that no replica has opened. It erases what a crash has left of copies, and
   * of groups that are over.
   */
  public void onRecovered() {
    for (int number : List.copyOf(unclaimed)) {
      if (number >= 0 && mayPark() && parked.mayRecover(new GroupId(number))) {
        park(new GroupId(number));
      }
    }
    found.keySet().stream()
        .filter(owner -> owner != OF_A_COPY)
        .sorted()
        .forEach(owner -> formerOf(owner).release());
    unclaimed.forEach(number -> log.ledger(Log.Namespace.HISTORY, number).erase());
    unclaimed.clear();
    archive.start();
  }

  private void park(GroupId group) {
    Ledger ledger = log.ledger(Log.Namespace.HISTORY, group.number());
    if (ledger.lastIndex() > 0) {
      return; // It is from before format 11, and only its replica could import it.
    }
    ArchiveStream stream = archive.open(ledger, KeptHistory.NO_OWNER);
    if (!stream.isBlank()) {
      claim(group.number());
      parked.add(
          group, ParkedHistory.recover(stream, formerOf(group.number()), parked.hasLeft(group)));
    }
  }

  /** Servers of an earlier format could not say that they have the edits. */
  boolean mayPark() {
    return log.format() >= Formats.PARKED_HISTORIES;
  }

  /**
   * Opens the history of a set-aside copy.
   *
   * @param replica the history of the replica that is becoming this copy now, if any
   */
  public KeptHistory keptBy(SetAsideCopy copy, @Nullable EditHistory replica) {
    int number = KeptHistory.ledgerNumberOf(copy);
    claim(number);
    ArchiveStream stream =
        archive.open(log.ledger(Log.Namespace.HISTORY, number), KeptHistory.NO_OWNER);
    FormerHistories former = formerOf(FoundHistories.ownerFor(copy.number()));
    if (replica != null) {
      stream.erase();
      replica.handOverTo(stream, former);
    } else if (stream.lineage() != copy.wallMillis()
        && !foundOf(OF_A_COPY).contains(new Found(number, OF_A_COPY, copy.wallMillis()))) {
      stream.erase(); // It is that of an earlier copy with this number.
      former.release();
    }
    if (!stream.isBlank()) {
      stream.setLineage(copy.wallMillis());
    }
    return new KeptHistory(stream, former, true);
  }

  public ParkedHistories parked() {
    return parked;
  }

  public Archive archive() {
    return archive;
  }

  public void usePeerPages(PeerPages peerPages) {
    this.peerPages = peerPages;
  }

  /** See {@link PeerHistory#read}. */
  Runnable readFromPeers(
      EditHistory history, Group group, Request.History page, Consumer<PeerHistory.Page> done) {
    HistoryBudget.Read read =
        () -> {
          peerPages.read(
              group,
              page,
              found -> {
                done.accept(found);
                peerBudget.onPageRead();
              });
          return true;
        };
    peerBudget.add(history, read);
    return () -> peerBudget.remove(history, read);
  }

  Log log() {
    return log;
  }

  HistoryBudget budget() {
    return budget;
  }

  CopyRoom copyRoom() {
    return copyRoom;
  }

  BaseMaker baseMaker() {
    return baseMaker;
  }

  /** Returns an empty encoder, which is valid until the next call. */
  Encoder scratch() {
    return scratch.clear();
  }

  /** Keeps a ledger from being erased, and returns whether the log had it at the start. */
  boolean claim(int ledgerNumber) {
    return unclaimed.remove(ledgerNumber);
  }

  void schedule(HistoryImport work, Runnable onOver) {
    imports.add(work, onOver);
  }
}
