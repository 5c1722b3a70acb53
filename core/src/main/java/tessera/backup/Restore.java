package tessera.backup;

import static java.util.Comparator.comparingInt;
import static tessera.backup.BackupException.expect;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.BackupRequest;
import tessera.api.BoardSpec;
import tessera.api.EraId;
import tessera.api.Report;
import tessera.api.Request;
import tessera.api.RestoreImage;
import tessera.base.Formats;
import tessera.base.ServerId;

/**
 * Fills an empty cluster from a {@link BackupArchive}. It <b>loads</b> every board before it
 * <b>opens</b> any. A board that is not open refuses all requests, so even if the restore is
 * interrupted, no client sees half a move or edits data that the restore would overwrite.
 *
 * <p>A restore keeps no state of its own. Each board records which restore it belongs to and how
 * far that has got, so running an interrupted restore again completes it, and running a completed
 * one changes nothing.
 */
public final class Restore {
  /** A piece must fit one HTTP request, and one message of a group. */
  static final int PIECE_BYTES = 192 << 10;

  /**
   * What was restored.
   *
   * @param shrunk how many boards have fewer replicas than before, for want of servers
   * @param unpinned how many were pinned on servers that this cluster lacks
   * @param withoutHistory how many may lack history that they had when they were saved
   */
  public record Summary(int boards, int shrunk, int unpinned, int withoutHistory) {
    public Summary(int boards, int shrunk, int unpinned) {
      this(boards, shrunk, unpinned, boards);
    }
  }

  /** An archive whose boards have all been rebuilt once, and the heap that each of them takes. */
  public record Rehearsal(BackupArchive archive, Map<String, Integer> heapBytes) {}

  private final ClusterClient cluster;
  private final BackupArchive archive;
  private final Map<String, Integer> heapBytes;
  private final long origin;
  private final OptionalLong firstSeq;
  private final int width;
  private final Consumer<Summary> done;
  private final Set<String> entered = new TreeSet<>();
  private final Set<String> purged = new TreeSet<>();

  private List<ServerId> servers = List.of();

  /** Each restore fills a new cluster, so this random number tells its eras from all others. */
  private long clusterId;

  private boolean isUnfinished;
  private int shrunk;
  private int unpinned;
  private int withoutHistory;

  /**
   * Prepares a restore. A failure is thrown as a {@link BackupException} from within an answer's
   * callback.
   *
   * @param archiveId a value that uniquely identifies the archive
   * @param firstSeq the {@code seq} from which every board continues, as given by {@link #seqAt},
   *     or empty to keep each board's own
   * @param width how many boards are restored concurrently
   */
  public Restore(
      ClusterClient cluster,
      Rehearsal rehearsal,
      long archiveId,
      OptionalLong firstSeq,
      int width,
      Consumer<Summary> done) {
    this.cluster = cluster;
    this.archive = rehearsal.archive();
    this.heapBytes = rehearsal.heapBytes();
    this.origin = archiveId + (firstSeq.isPresent() ? 1 : 0);
    this.firstSeq = firstSeq;
    this.width = width;
    this.done = done;
  }

  /** Prepares a restore of an archive that has yet to be rehearsed. */
  public Restore(
      ClusterClient cluster,
      BackupArchive archive,
      long archiveId,
      OptionalLong firstSeq,
      int width,
      Consumer<Summary> done) {
    this(cluster, rehearse(archive), archiveId, firstSeq, width, done);
  }

  /**
   * Returns a {@code seq} higher than any that an earlier cluster can have issued, even one
   * restored from the same archive. It is the time in microseconds, which grows faster than any
   * board's {@code seq}. JavaScript represents it exactly until the year 2255.
   *
   * <p>A restarted restore uses a later value. A board keeps the value from its first piece, and
   * the remaining pieces still line up, because all such numbers have the same encoded length.
   */
  public static long seqAt(long wallMillis) {
    return Math.multiplyExact(wallMillis, 1_000);
  }

  /** Rebuilds every board once, so that a flaw is found before any cluster is touched. */
  public static Rehearsal rehearse(BackupArchive archive) {
    var heapBytes = new TreeMap<String, Integer>();
    for (BackupManifest.Entry board : archive.manifest().boards()) {
      try {
        heapBytes.put(board.spec().name(), archive.rehearse(board));
      } catch (BackupException e) {
        throw new BackupException(
            "%s. `tessera restore --without %s` leaves that board out"
                .formatted(e.getMessage(), board.spec().name()));
      }
      archive
          .manifest()
          .historyOf(board.spec().name())
          .records()
          .forEach(record -> HistoryRecords.bytesIn(archive.records().apply(record)));
    }
    return new Rehearsal(archive, heapBytes);
  }

  public void start() {
    if (firstSeq.isPresent()
        && boards().stream().anyMatch(board -> board.seq() >= firstSeq.getAsLong())) {
      throw new BackupException(
          "the backup comes from the future; is this machine's clock right? If it is, an earlier"
              + " restore ran on a clock that was ahead: use --keep-seqs");
    }
    if (ArchiveFormat.ofManifest(archive.manifest()) < Formats.BOARD_MARKS) {
      BoardLister.gather(cluster, this::inspect);
      return;
    }
    // Servers that do not know this request would drop the labels and deletions without a word.
    cluster.ask(
        new BackupRequest.ListServers(),
        answer -> {
          if (answer instanceof Answer.Invalid it
              && it.reason() == Answer.Invalid.Reason.MALFORMED) {
            throw new BackupException("these servers are too old for this backup; upgrade them");
          }
          expect(Report.Roll.class, answer, "the directory");
          BoardLister.gather(cluster, this::inspect);
        });
  }

  /**
   * Checks, before writing anything, that the cluster is empty or was partly filled by this same
   * restore.
   */
  private void inspect(Answer.Listing listing) {
    servers = listing.servers();
    clusterId = listing.cluster();
    isUnfinished = listing.isRestoring() || listing.boards().isEmpty();
    listing.boards().forEach(board -> entered.add(board.spec().name()));
    List<String> begun =
        boards().stream().map(board -> board.spec().name()).filter(entered::contains).toList();
    if (begun.isEmpty() && !entered.isEmpty()) {
      throw new BackupException("the cluster has other boards; restore into a new one");
    }
    boards().forEach(board -> BackupRequestHandler.requireApp(board.spec().app(), listing.apps()));
    if (begun.isEmpty()) {
      BoardLister.gatherRetired(cluster, retired -> inspectRetired(retired.names()));
    } else {
      BoundedTaskRunner.run(
          begun, width, (board, next) -> send(board, new byte[0], 0, next), this::goOn);
    }
  }

  /** A cluster may have purged some of the boards since its restore ended. */
  private void goOn() {
    BoardLister.gatherRetired(
        cluster,
        retired -> {
          if (!isUnfinished) {
            purged.addAll(retired.names());
          }
          retireFrom(0);
        });
  }

  private void inspectRetired(List<String> names) {
    Set<String> retired = Set.copyOf(names);
    for (BackupManifest.Entry board : boards()) {
      if (retired.contains(board.spec().name())) {
        throw new BackupException.UsedCluster(
            "the cluster has deleted board " + board.spec().name() + "; restore into a new one");
      }
    }
    retireFrom(0);
  }

  /** A board that took a deleted one's name would pass for it with the old cluster's clients. */
  private void retireFrom(int first) {
    List<String> names = archive.manifest().retired();
    if (first == names.size()) {
      enterAll();
      return;
    }
    int end = Math.min(names.size(), first + BackupRequestHandler.BOARDS_PER_PAGE);
    cluster.ask(
        new BackupRequest.Retire(List.copyOf(names.subList(first, end))),
        answer -> {
          expect(Answer.Created.class, answer, "the directory");
          retireFrom(end);
        });
  }

  private void enterAll() {
    BoundedTaskRunner.run(
        bySize(),
        1,
        (alike, next) -> BoundedTaskRunner.run(alike, width, this::enter, next),
        this::openAll);
  }

  /**
   * Groups the boards by size, the largest first. The directory puts each on the servers that hold
   * least, which balances them only if the small ones come last.
   */
  private List<List<BackupManifest.Entry>> bySize() {
    var groups = new ArrayList<List<BackupManifest.Entry>>();
    long least = Long.MAX_VALUE;
    for (var board : boards().stream().sorted(comparingInt(this::heapOf).reversed()).toList()) {
      if (heapOf(board) < least) {
        groups.add(new ArrayList<>());
        least = heapOf(board) / 5 * 4L;
      }
      groups.get(groups.size() - 1).add(board);
    }
    return groups;
  }

  private int heapOf(BackupManifest.Entry board) {
    return heapBytes.getOrDefault(board.spec().name(), 0);
  }

  private void enter(BackupManifest.Entry board, Runnable next) {
    BoardSpec spec = fit(board.spec());
    if (entered.contains(spec.name())) {
      load(board, next);
      return;
    }
    cluster.ask(
        new BackupRequest.Enter(spec, origin, heapOf(board)),
        answer -> {
          expect(Answer.Created.class, answer, "board " + spec.name());
          load(board, next);
        });
  }

  private BoardSpec fit(BoardSpec spec) {
    int replicas = Math.min(spec.replicas(), servers.size());
    boolean keepsPins = spec.pinned().size() == replicas && servers.containsAll(spec.pinned());
    shrunk += replicas < spec.replicas() ? 1 : 0;
    unpinned += keepsPins || spec.pinned().isEmpty() ? 0 : 1;
    return spec.placedAs(replicas, keepsPins ? spec.pinned() : List.of());
  }

  private void load(BackupManifest.Entry board, Runnable next) {
    RestoreImage cut = archive.imageOf(board);
    EraId era =
        archive
            .manifest()
            .origin()
            .eraOf(board.spec().name())
            .then(firstSeq.orElse(cut.seq() + 1), clusterId);
    var image =
        new RestoreImage(
            firstSeq.orElse(cut.seq()),
            cut.hash(),
            cut.state(),
            cut.judged(),
            era,
            archive.manifest().origin().tallyOf(board.spec().name()),
            archive.manifest().origin().marksOf(board.spec().name()));
    String name = board.spec().name();
    send(
        name,
        image.toBytes(),
        0,
        () -> new HistoryRestore(cluster, archive, name, origin, next).sendFrom(0));
  }

  private void send(String board, byte[] image, int offset, Runnable next) {
    byte[] piece = Arrays.copyOfRange(image, offset, Math.min(image.length, offset + PIECE_BYTES));
    // An empty piece only asks whose board this is, and must not need room.
    int heap = piece.length == 0 ? 0 : heapBytes.getOrDefault(board, 0);
    cluster.ask(
        new BackupRequest.Load(board, origin, offset, piece, heap),
        answer -> {
          long loaded =
              answer instanceof Answer.Created
                  ? image.length
                  : expect(Answer.Reached.class, answer, "board " + board).seq();
          if (loaded < image.length) {
            send(board, image, (int) loaded, next);
          } else {
            next.run();
          }
        });
  }

  private void openAll() {
    BoundedTaskRunner.run(
        boards(),
        width,
        (board, next) ->
            cluster.ask(
                new BackupRequest.Open(board.spec().name(), origin),
                answer -> {
                  String name = board.spec().name();
                  boolean isNew = expect(Answer.Created.class, answer, "board " + name).fresh();
                  if (isNew || isUnfinished) {
                    setRetention(name, next);
                  } else {
                    next.run(); // An admin may have changed the retention since.
                  }
                }),
        this::checkHistories);
  }

  private void checkHistories() {
    List<String> whole =
        boards().stream()
            .map(board -> board.spec().name())
            .filter(name -> archive.manifest().historyOf(name).isWhole())
            .toList();
    withoutHistory = boards().size() - whole.size();
    BoundedTaskRunner.run(
        whole,
        width,
        (name, next) ->
            HistoryRestore.check(
                cluster,
                archive,
                name,
                hasBothEnds -> {
                  withoutHistory += hasBothEnds ? 0 : 1;
                  next.run();
                }),
        () -> done.accept(new Summary(boards().size(), shrunk, unpinned, withoutHistory)));
  }

  private void setRetention(String board, Runnable next) {
    int days = archive.manifest().retainDays().getOrDefault(board, Request.Retention.DEFAULT_DAYS);
    if (days == Request.Retention.DEFAULT_DAYS) {
      next.run();
      return;
    }
    cluster.ask(
        new BackupRequest.Retain(board, days),
        answer -> {
          expect(Report.Retention.class, answer, "board " + board);
          next.run();
        });
  }

  private List<BackupManifest.Entry> boards() {
    return archive.manifest().boards().stream()
        .filter(it -> !purged.contains(it.spec().name()))
        .toList();
  }
}
