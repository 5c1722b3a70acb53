package tessera.directory;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.api.OwedCommit;
import tessera.api.Report;
import tessera.api.Revisions;
import tessera.api.Succession;
import tessera.app.HoldAttempt;
import tessera.app.Rejection;
import tessera.app.State;
import tessera.app.StateHash;
import tessera.base.Address;
import tessera.base.ClusterId;
import tessera.base.Formats;
import tessera.base.ServerId;
import tessera.group.api.EraAware;
import tessera.group.api.GroupId;
import tessera.group.api.Roster;
import tessera.group.api.StreamedState;

/**
 * The directory's replicated state: the tables of servers and boards, their hash, and derived
 * indexes. {@link ServerRules} and {@link BoardRules} define the valid changes.
 *
 * <p>A copy that is not {@link #isWhole} contains only the entries that it received in {@link
 * DirectoryExcerpt}s. Those entries are correct, but the absence of an entry proves nothing.
 */
public final class Directory implements State, StreamedState, EraAware {
  /** The name by which an operator says that no other server is missing after a loss. */
  public static final ServerId UNLISTED = Era.UNLISTED;

  /**
   * The part of the state that is neither a server nor a board.
   *
   * @param era left out until edits have been lost, so that older data keeps its hash
   * @param isRestoring true during a restore, false after it, and otherwise left out
   * @param founded the time of the founding in seconds, left out if that was before disk format 10
   * @param cluster the id at the founding
   * @param recovered the id that the cluster has taken since, left out until it has
   * @param fence left out until the directory has first been fenced
   * @param hasAdopted left out until an operator has adopted servers of another directory
   * @param format the active format, left out in a cluster of format 10 that has finalized none
   * @param isReplacementPaused true while an operator wants no server replaced, and otherwise left
   *     out
   * @param succession left out unless a restore has recorded it
   */
  record Header(
      long cluster,
      int nextGroup,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Era era,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean isRestoring,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long founded,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable ClusterId recovered,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable FenceRecord fence,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean hasAdopted,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer format,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean isReplacementPaused,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Succession succession) {
    /** Returns the header of a cluster that has just been founded, or has yet to be. */
    static Header first(
        long cluster,
        @Nullable Boolean isRestoring,
        @Nullable Long founded,
        @Nullable Integer format) {
      int nextGroup = DirectoryApp.GROUP.number();
      return new Header(
          cluster, nextGroup, null, isRestoring, founded, null, null, null, format, null, null);
    }

    Header withSettings(@Nullable Integer active, @Nullable Boolean isPaused) {
      return new Header(
          cluster,
          nextGroup,
          era,
          isRestoring,
          founded,
          recovered,
          fence,
          hasAdopted,
          active,
          isPaused,
          succession);
    }

    Header with(int group, @Nullable Era nextEra, @Nullable Boolean restoring) {
      return new Header(
          cluster,
          group,
          nextEra,
          restoring,
          founded,
          recovered,
          fence,
          hasAdopted,
          format,
          isReplacementPaused,
          succession);
    }

    Header named(ClusterId id) {
      return new Header(
          cluster,
          nextGroup,
          era,
          isRestoring,
          founded,
          id,
          null,
          hasAdopted,
          format,
          isReplacementPaused,
          succession);
    }

    Header with(FenceRecord next) {
      return new Header(
          cluster,
          nextGroup,
          era,
          isRestoring,
          founded,
          recovered,
          next,
          hasAdopted,
          format,
          isReplacementPaused,
          succession);
    }

    Header with(Succession next) {
      return new Header(
          cluster,
          nextGroup,
          era,
          isRestoring,
          founded,
          recovered,
          fence,
          hasAdopted,
          format,
          isReplacementPaused,
          next);
    }

    Header adopting() {
      return new Header(
          cluster,
          nextGroup,
          era,
          isRestoring,
          founded,
          recovered,
          fence,
          true,
          format,
          isReplacementPaused,
          succession);
    }
  }

  record Document(
      Header header,
      List<FleetPosition> seats,
      List<BoardEntry> boards,
      List<DeletedBoard> graves,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Report.KeptCopy> copies,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Address> formerServers,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Revisions revisions) {}

  /** Is notified as each entry is written, which may be in the middle of a change. */
  interface Observer {
    default void onPosition(FleetPosition position) {}

    default void onBoard(@Nullable BoardEntry before, @Nullable BoardEntry after) {}
  }

  /**
   * Limits the orphans that an excerpt remembers. The server asks about an evicted one again if it
   * needs to.
   */
  private static final int MAX_ORPHANS = 16_384;

  /** With a later era, boards would reach {@code seq}s that JavaScript cannot represent. */
  public static final int LAST_ERA = 127;

  /** An order expires once so many others, or new boards, have come after it. */
  public static final int MAX_REVISIONS = 1_024;

  private Header header = Header.first(0, null, null, null);
  private final TreeMap<ServerId, FleetPosition> positions = new TreeMap<>();
  private final TreeMap<String, BoardEntry> boards = new TreeMap<>();
  private final DeletedBoards deletedBoards = new DeletedBoards();
  private final RecordedCopies copies = new RecordedCopies();

  /** They are not in the header, which is hashed at each change and is sent with each excerpt. */
  private List<Address> formerServers = List.of();

  private StateHash formerServersHash = StateHash.ZERO;

  /** Nor are these. */
  private Revisions revisions = Revisions.NONE;

  private StateHash revisionsHash = StateHash.ZERO;

  /** The most recent orphans that an excerpt has received, or null in a whole copy. */
  private final @Nullable Map<GroupId, DirectoryExcerpt.Orphan> orphans;

  // All that follows is derived from the above.
  private final TreeMap<String, Integer> boardsByApp = new TreeMap<>();
  private List<String> appsElsewhere = List.of();

  private final Map<String, BoardEntry> boardsByName = new HashMap<>();

  private final Map<Integer, FleetPosition> positionsByNumber = new HashMap<>();
  private final Map<ServerId, FleetPosition> positionsByLane = new HashMap<>();
  private final BitSet numbersTaken = new BitSet();

  private final Map<GroupId, BoardEntry> boardsByGroup = new HashMap<>();

  private final TreeMap<String, BoardEntry> exposedBoards = new TreeMap<>();

  private final LoadIndex loads = new LoadIndex();
  private final Placement placement = new Placement(loads);
  private final RebalancePlanner planner = new RebalancePlanner(loads, placement);
  private final SerializedTable serializedBoards = new SerializedTable();
  private StateHash positionsHash = StateHash.ZERO;
  private long foundingChars;
  private int foundings;
  private Observer observer = new Observer() {};

  Directory() {
    this.orphans = null;
  }

  Directory(DirectoryExcerpt first) {
    this.orphans = new LinkedHashMap<>();
    first.addTo(this);
  }

  public static Directory fromJson(byte[] json) {
    Document document = DirectoryJson.read(json, Document.class);
    var directory = new Directory();
    directory.header = document.header();
    document.seats().forEach(directory::put);
    document.boards().forEach(directory::put);
    document.graves().forEach(directory.deletedBoards::add);
    Stream.ofNullable(document.copies()).flatMap(List::stream).forEach(directory.copies::add);
    directory.setFormerServers(requireNonNullElse(document.formerServers(), List.of()));
    directory.setRevisions(requireNonNullElse(document.revisions(), Revisions.NONE));
    return directory;
  }

  public boolean isWhole() {
    return orphans == null;
  }

  /** Every app that a board was made with. */
  public List<String> apps() {
    return isWhole() ? List.copyOf(boardsByApp.keySet()) : appsElsewhere;
  }

  /** The cluster's id, or 0 until it is founded. */
  public long cluster() {
    return header.recovered() == null ? header.cluster() : header.recovered().id();
  }

  /** The cluster's id with its ancestors. It is an ancestor's while {@link #awaitsId}. */
  public ClusterId clusterId() {
    return header.recovered() == null ? ClusterId.of(header.cluster()) : header.recovered();
  }

  /**
   * Whether the directory has begun an era, and has yet to record the id that its servers took for
   * it. It issues no board's era until then.
   */
  public boolean awaitsId() {
    return clusterId().generation() < eraNumber();
  }

  /** Returns what this directory adds to an era's first {@code seq}: 0 until it is recovered. */
  public long seqOffset() {
    return header.recovered() == null ? 0 : header.recovered().seqOffset();
  }

  /** Returns a number that lies below all eras that this directory gives to boards. */
  public int boardErasAbove() {
    return Era.BOARD_ERAS * eraNumber();
  }

  /** Whether a board may have had an era that this directory has never listed. */
  public boolean mayLackEras() {
    return eraNumber() > 0 || header.hasAdopted() != null;
  }

  /** Returns the servers of other directories that fence this one. */
  public FenceRecord fence() {
    return header.fence() == null ? new FenceRecord(cluster(), 0, List.of()) : header.fence();
  }

  /** The directory's own roster; empty until the cluster is founded. */
  public Roster roster() {
    BoardEntry own = boardOf(DirectoryApp.GROUP);
    return own == null ? new Roster(List.of()) : own.roster();
  }

  /**
   * Returns the record of a lane's server, with that lane's name, incarnation and address. A lane
   * that the server no longer has counts as down.
   */
  public @Nullable FleetPosition position(ServerId lane) {
    FleetPosition position = positionsByLane.get(lane);
    if (position != null) {
      return position;
    }
    FleetPosition host = positions.get(lane.host());
    return host == null ? null : host.ofLane(lane);
  }

  public @Nullable FleetPosition positionNumbered(int number) {
    return positionsByNumber.get(number);
  }

  /** Returns one record for each server in name order, including removed ones. */
  public Collection<FleetPosition> positions() {
    return Collections.unmodifiableCollection(positions.values());
  }

  /** How many rosters a server is on or will return to, with all its lanes. */
  public int replicasOn(ServerId server) {
    LoadIndex.Host host = loads.hostOf(server);
    return host.replicas - host.arriving + host.departing + host.absences;
  }

  /** Whether a stand-in has this server's place on any board. */
  public boolean isAbsentee(ServerId server) {
    return loads.hostOf(server).absences > 0;
  }

  /** Returns how many servers share a board with this one, including boards that are moving. */
  public int neighboursOf(ServerId server) {
    return loads.hostOf(server).shared.size();
  }

  /**
   * Whether more than a quarter of the servers that hold replicas are down. A failed zone or switch
   * is then more likely than so many dead machines, and rebuilding all their replicas would
   * overload the remaining servers.
   */
  public boolean hasOutage() {
    List<FleetPosition> holders =
        positions().stream().filter(position -> replicasOn(position.id()) > 0).toList();
    long down = holders.stream().filter(FleetPosition::isDown).count();
    return down > 1 && down * 4 > holders.size();
  }

  public @Nullable BoardEntry board(String name) {
    return boardsByName.get(name);
  }

  public @Nullable BoardEntry boardOf(GroupId group) {
    return boardsByGroup.get(group);
  }

  /** Returns all boards in name order, including the directory's own. */
  public Collection<BoardEntry> boards() {
    return Collections.unmodifiableCollection(boards.values());
  }

  public Collection<BoardEntry> boardsAfter(String name) {
    return Collections.unmodifiableCollection(boards.tailMap(name, false).values());
  }

  /** Returns the first board by name that {@link BoardEntry#isExposedWithout} this server. */
  Optional<BoardEntry> firstExposedWithout(ServerId server) {
    return exposedBoards.values().stream()
        .filter(board -> board.isExposedWithout(server))
        .findFirst();
  }

  /** No board will be given a group with a lower number. */
  public int nextGroup() {
    return header.nextGroup();
  }

  /**
   * Whether the group was abandoned during founding or deleted. Group numbers are never reused, so
   * even a stale copy can safely answer true. A group whose entry may merely have been lost is not
   * an orphan.
   */
  public boolean isOrphan(GroupId group) {
    if (boardOf(group) != null) {
      return false;
    } else if (orphans != null) {
      return orphans.containsKey(group);
    }
    return era().mayHaveForgotten(group)
        ? deletedBoards.contains(group)
        : group.number() < nextGroup();
  }

  /** Returns the era number, which increases whenever the directory resumes after losing edits. */
  public int eraNumber() {
    return era().number();
  }

  /** Returns the era of the directory that gave out the group's number, or else its later era. */
  public static int issuerOf(GroupId group, int groupEra) {
    return group.equals(DirectoryApp.GROUP)
        ? groupEra
        : Math.max(Era.of(group), (groupEra - 1) / Era.BOARD_ERAS);
  }

  /** Whether the group's number was given out before the directory's latest loss. */
  public boolean isOfEarlierEra(GroupId group) {
    return Era.of(group) < eraNumber();
  }

  /** Whether the directory has recently lost edits, so that a board may exist without an entry. */
  public boolean isRecovering() {
    return era().isRecovering();
  }

  /** Returns the servers that have yet to offer their boards after the latest loss. */
  public List<ServerId> awaitedServers() {
    return requireNonNullElse(era().awaited(), List.of());
  }

  /** Says why a name that has no entry may nevertheless belong to a board, if it may. */
  public Optional<String> whyIncomplete() {
    String recovering = "the directory is recovering the boards that it lost";
    if (awaitedServers().isEmpty()) {
      return isRecovering() ? Optional.of(recovering) : Optional.empty();
    }
    return Optional.of(
        "%s, and waits for %d servers, such as %s: start them, or remove them if they are gone"
            .formatted(
                recovering, awaitedServers().size(), awaitedServers().stream().limit(8).toList()));
  }

  /**
   * Whether only an operator's word is missing that there are no other servers. A directory that
   * was rebuilt from an excerpt has kept no edit, and is likely to lack some.
   */
  public boolean awaitsOnlyConfirmation() {
    return !isRecovering() && era().keptSeq() > 0 && awaitedServers().equals(List.of(UNLISTED));
  }

  /** Returns the time of the founding in seconds: 0 before it, and 1 if it was not recorded. */
  public long founded() {
    return cluster() == 0 ? 0 : Math.max(1, Objects.requireNonNullElse(header.founded(), 1L));
  }

  /** Returns the format that the cluster has finalized. */
  public int format() {
    return requireNonNullElse(header.format(), Formats.FIRST_VERSIONED);
  }

  /** Whether an operator has said that servers which are down must not be replaced. */
  public boolean isReplacementPaused() {
    return header.isReplacementPaused() != null;
  }

  /** Whether a server is drained or removed. */
  public boolean isBeingEmptied(ServerId server) {
    FleetPosition position = position(server);
    return position != null && !position.isActive();
  }

  /** Whether a lane's disk will not return: it is gone, or its server is removed and down. */
  public boolean isGivenUp(ServerId lane) {
    FleetPosition position = position(lane);
    return position != null
        && (position.isGone()
            || (position.isDown() && position.duty() == FleetPosition.Duty.REMOVED));
  }

  /** Whether a server is still of interest: it is not removed, or has yet to be emptied. */
  public boolean isListed(FleetPosition position) {
    return position.duty() != FleetPosition.Duty.REMOVED || replicasOn(position.id()) > 0;
  }

  /**
   * Returns the seeds that have not registered. They hold the directory from the start, but can
   * register only while it has a majority.
   */
  public Stream<ServerId> unregisteredSeeds() {
    return roster().servers().stream().filter(id -> position(id) == null);
  }

  /** Whether there is any board besides the directory's own. */
  public boolean hasBoards() {
    return boards.size() > 1;
  }

  /** Returns the later names of deleted boards, in order. */
  public Stream<String> retiredAfter(String name) {
    return deletedBoards.namesAfter(name);
  }

  /** Whether a board of this name was deleted, and not merely written off. */
  public boolean wasDeleted(String name) {
    return deletedBoards.contains(name) && deletedBoards.writtenOff(name) == null;
  }

  /** Whether the cluster takes its boards from a backup, or has done so. */
  public boolean isRestored() {
    return header.isRestoring() != null;
  }

  /** Returns null unless the cluster was restored. */
  public @Nullable Succession succession() {
    return header.succession() != null || !isRestored()
        ? header.succession()
        : new Succession(0, false, founded());
  }

  /** Returns where the cluster ran whose backup this one comes from. An excerpt has none. */
  public List<Address> formerServers() {
    return formerServers;
  }

  /** Says when operators' orders were given. Only a whole copy can tell. */
  public Revisions revisions() {
    return revisions;
  }

  void setRevisions(Revisions next) {
    revisions = next;
    revisionsHash = next.count() == 0 ? StateHash.ZERO : DirectoryJson.hashOfText(next.toBytes());
  }

  /** Whether a restore has begun and has not finished, so boards are yet to come. */
  public boolean isRestoring() {
    return Boolean.TRUE.equals(header.isRestoring());
  }

  @Override
  public boolean enterEraOf(Roster installed, long seq) {
    boolean isNew = cluster() != 0 && installed.era() > eraNumber();
    if (isNew) {
      recoveryRules().beginEra(installed, seq);
    }
    return isNew;
  }

  public boolean wasDeleted(GroupId group) {
    return orphans == null
        ? deletedBoards.contains(group)
        : orphans.containsKey(group) && orphans.get(group).wasDeleted();
  }

  /**
   * Whether the group's board was deleted by a seal in that era, which then follows every edit that
   * the era has confirmed.
   */
  public boolean wasSealedIn(GroupId group, int era) {
    return Objects.equals(sealedEraOf(group), era);
  }

  public @Nullable Integer sealedEraOf(GroupId group) {
    if (orphans == null) {
      return deletedBoards.sealedEraOf(group);
    }
    return orphans.containsKey(group) ? orphans.get(group).sealedEra() : null;
  }

  /**
   * Whether the board counts as deleted only because no copy of it could be found. Its servers must
   * then keep any replica that they have, and {@link DirectoryChange.Reinstate reinstate} it.
   */
  public boolean isWrittenOff(GroupId group) {
    return orphans == null
        ? deletedBoards.writtenOff(group) != null
        : orphans.containsKey(group) && orphans.get(group).mayReturn();
  }

  /** The same by name, which only a whole copy can tell. */
  public boolean isWrittenOff(String board) {
    return deletedBoards.writtenOff(board) != null;
  }

  /** Returns the last entries of the boards that are written off. */
  public List<BoardEntry> writtenOffBoards() {
    return deletedBoards.writtenOff();
  }

  /** Returns each kept copy once for each server that has it, as that server last reported it. */
  public List<Report.KeptCopy> keptCopies() {
    return copies.all().stream().filter(copy -> copy.isDeleted() == null).toList();
  }

  /** Returns those of the {@link #keptCopies} that have this name. */
  public List<Report.KeptCopy> keptCopies(String name) {
    return copies.isDeleted(name) ? List.of() : copies.rowsOf(name);
  }

  /** Returns those of the {@link #keptCopies} that were made of this board. */
  public List<Report.KeptCopy> keptCopiesOf(String board) {
    return copies.rowsFrom(board).stream().filter(it -> !copies.isDeleted(it.board())).toList();
  }

  /** Counts the deleted ones too, of which that server may not have heard. */
  public long keptCopiesRecordedOn(ServerId host) {
    return copies.all().stream().filter(copy -> copy.server().sameHost(host)).count();
  }

  public boolean isDeletedCopy(String name) {
    return copies.isDeleted(name);
  }

  public boolean isRemoved(ServerId server) {
    FleetPosition position = position(server);
    return position == null || position.duty() == FleetPosition.Duty.REMOVED;
  }

  /** Returns what a deleted board has left for its voters, which only a whole copy can tell. */
  public List<OwedCommit> owedBy(String board) {
    return deletedBoards.owedBy(board);
  }

  /** Whether a {@link DirectoryChange.Review} with this scope would change the board's entry. */
  public boolean wantsReview(BoardEntry board, RebalanceScope scope) {
    return boardRules().reviewed(board, scope) != null;
  }

  /** Whether the board is being founded, or must move. A move that only spreads load can wait. */
  public boolean mayRedirect(BoardEntry board) {
    return planner.mayRedirect(board);
  }

  public boolean wouldAccept(DirectoryChange.Redirect redirect) {
    return boardRules().serversFor(redirect) != null;
  }

  /** The board's roster one step nearer to its target, or null if it is there. */
  public @Nullable Roster nextRoster(BoardEntry board) {
    return planner.nextRoster(board, format());
  }

  /** Says why the servers on record cannot hold such a board, if they cannot. */
  public Optional<String> obstacleTo(BoardSettings settings) {
    return boardRules().obstacleTo(settings);
  }

  @Override
  public Optional<Rejection> apply(byte[] opsJson, long seq) {
    return apply(DirectoryChange.fromJson(opsJson));
  }

  Optional<Rejection> apply(DirectoryChange change) {
    if (change instanceof DirectoryChange.FoundCluster found) {
      return foundCluster(found);
    } else if (cluster() == 0) {
      return ChangeRejection.UNFOUNDED.because("the cluster is not founded: run tessera init");
    } else if (change instanceof DirectoryChange.Within within) {
      return within.cluster() == cluster()
          ? apply(within.change())
          : ChangeRejection.BUSY.because("that was meant for a directory with another id");
    } else if (change instanceof DirectoryChange.Since order) {
      return new OrderRules(this).apply(order);
    } else if (change instanceof DirectoryChange.EndRestore) {
      return setRestoring(null);
    } else if (change instanceof DirectoryChange.SetRestoring set) {
      return setRestoring(set.isRestoring());
    } else if (change instanceof DirectoryChange.Succeed succeed) {
      return succeed(succeed);
    } else if (change instanceof DirectoryChange.Register register) {
      return new FormatRules(this)
          .objectionTo(register.server())
          .or(() -> new ServerRules(this, loads).register(register));
    } else if (change instanceof DirectoryChange.Finalize order) {
      return new FormatRules(this).finalizeFormat(order.format());
    } else if (change instanceof DirectoryChange.RecordFormat record) {
      return new FormatRules(this).raiseTo(record.format());
    } else if (change instanceof DirectoryChange.PauseReplacement pause) {
      header = header.withSettings(header.format(), pause.isPaused() ? true : null);
      return Optional.empty();
    } else if (change instanceof DirectoryChange.Assign assign) {
      return new ServerRules(this, loads).assign(assign);
    } else if (change instanceof DirectoryChange.Testify testify) {
      return new ServerRules(this, loads).testify(testify);
    } else if (change instanceof DirectoryChange.ReportRoom report) {
      return new ServerRules(this, loads).reportRoom(report);
    } else if (change instanceof DirectoryChange.RecordCopies report) {
      return copies.record(report, position(report.member().server()));
    } else if (change instanceof DirectoryChange.ForgetCopy order) {
      return copies.forget(order, this::isRemoved);
    } else if (change instanceof DirectoryChange.RecordId record) {
      return recoveryRules().recordId(record);
    } else if (change instanceof DirectoryChange.NoteAdoption) {
      header = header.adopting();
      return Optional.empty();
    } else if (change instanceof DirectoryChange.RecordFence record) {
      return setFence(fence().after(record));
    } else if (change instanceof DirectoryChange.LiftFence lift) {
      return setFence(fence().after(lift));
    } else if (change instanceof DirectoryChange.Waive waive) {
      return setFence(Optional.of(fence().after(waive)));
    } else if (change instanceof DirectoryChange.Adopt adopt) {
      return recoveryRules().adopt(adopt);
    } else if (change instanceof DirectoryChange.EndRecovery end) {
      return recoveryRules().endRecovery(end);
    } else if (change instanceof DirectoryChange.AwaitServers await) {
      return recoveryRules().awaitServers(await);
    } else if (change instanceof DirectoryChange.AwaitStrangers await) {
      return recoveryRules().awaitStrangers(await);
    }
    Optional<Rejection> rejection = boardRules().apply(change);
    if (rejection.isEmpty()) {
      new OrderRules(this).onApplied(change);
    }
    return rejection;
  }

  /** Clients cannot name the directory, so it is part of no multi-board edit. */
  @Override
  public HoldAttempt hold(byte[] opsJson) {
    return new Rejection("unsupported", "the directory is edited alone");
  }

  @Override
  public StateHash hash() {
    return positionsHash
        .plus(serializedBoards.hash())
        .plus(deletedBoards.serialized().hash())
        .plus(copies.serialized().hash())
        .plus(formerServersHash)
        .plus(revisionsHash)
        .plus(DirectoryJson.hash(header));
  }

  @Override
  public byte[] toJson() {
    return toText().readAll();
  }

  /** Returns the text of a {@link Document}, or of a {@link DirectoryExcerpt} if this is one. */
  @Override
  public DirectoryText toText() {
    var text = new DirectoryText().member("header", header);
    if (orphans == null) {
      text.member("seats", positions()).table("boards", serializedBoards);
      text.table("graves", deletedBoards.serialized());
      if (revisions.count() > 0) {
        text.member("revisions", revisions);
      }
      if (!formerServers.isEmpty()) {
        text.member("formerServers", formerServers);
      }
      return (copies.serialized().bytes() == 0 ? text : text.table("copies", copies.serialized()))
          .end();
    }
    text.member("apps", apps()).member("seats", positions()).member("orphans", orphans.values());
    return text.table("boards", serializedBoards).end();
  }

  Header header() {
    return header;
  }

  Era era() {
    return header.era() == null ? Era.FIRST : header.era();
  }

  void setId(ClusterId id) {
    header = header.named(id);
  }

  void setFormat(int format) {
    header = header.withSettings(format, header.isReplacementPaused());
  }

  void setEra(Era era) {
    header = header.with(Math.max(nextGroup(), era.firstGroup()), era, header.isRestoring());
  }

  /**
   * Returns the boards that are known to be deleted for good. In an excerpt their names are empty.
   * What they owe is left out, since it could overfill an offer to the directory.
   */
  public List<DeletedBoard> knownDeletedBoards() {
    return orphans == null
        ? deletedBoards.all().stream()
            .filter(board -> board.writtenOff() == null)
            .map(board -> DeletedBoard.offered(board.name(), board.group(), board.sealedEra()))
            .toList()
        : orphans.values().stream()
            .filter(orphan -> orphan.wasDeleted() && !orphan.mayReturn())
            .map(orphan -> DeletedBoard.offered("", orphan.group(), orphan.sealedEra()))
            .toList();
  }

  void adopt(Header latest, List<String> apps) {
    header = latest;
    appsElsewhere = apps;
  }

  void addOrphan(DirectoryExcerpt.Orphan orphan) {
    BoardEntry board = boardOf(orphan.group());
    if (board != null) {
      remove(board);
    }
    requireNonNull(orphans).put(orphan.group(), orphan);
    if (orphans.size() > MAX_ORPHANS) {
      orphans.remove(orphans.keySet().iterator().next());
    }
  }

  void setObserver(Observer observer) {
    this.observer = observer;
  }

  GroupId takeGroup() {
    skipGroups(1);
    return new GroupId(nextGroup() - 1);
  }

  void skipGroups(int count) {
    header = header.with(nextGroup() + count, header.era(), header.isRestoring());
  }

  int freeNumber() {
    return numbersTaken.nextClearBit(0);
  }

  /** Returns how many of its boards are not yet founded. */
  public int foundings() {
    return foundings;
  }

  long foundingChars() {
    return foundingChars;
  }

  RecordedCopies copies() {
    return copies;
  }

  DeletedBoards deletedBoards() {
    return deletedBoards;
  }

  void put(FleetPosition position) {
    FleetPosition old = positions.put(position.id(), position);
    // An excerpt may report a number's new owner before it reports that the old one released it.
    if (old != null && positionsByNumber.remove(old.number(), old)) {
      numbersTaken.clear(old.number());
    }
    if (position.number() != FleetPosition.NONE) {
      positionsByNumber.put(position.number(), position);
      numbersTaken.set(position.number());
    }
    if (old != null) {
      old.lanes().forEach(positionsByLane::remove);
    }
    for (ServerId lane : position.lanes()) {
      positionsByLane.put(lane, lane.lane() == 0 ? position : position.ofLane(lane));
    }
    loads.update(position);
    rehash(old, position);
    observer.onPosition(position);
  }

  /** Drops a server that is removed and holds nothing. */
  void remove(FleetPosition position) {
    position.lanes().forEach(positionsByLane::remove);
    rehash(positions.remove(position.id()), null);
  }

  void put(BoardEntry board) {
    if (orphans != null) {
      orphans.remove(board.group());
    }
    serializedBoards.put(board.name(), board);
    replace(boards.put(board.name(), board), board);
  }

  void remove(BoardEntry board) {
    serializedBoards.put(board.name(), null);
    replace(boards.remove(board.name()), null);
  }

  private Optional<Rejection> foundCluster(DirectoryChange.FoundCluster found) {
    if (cluster() != 0) {
      return ChangeRejection.STALE.because("the cluster is founded");
    }
    header = Header.first(found.cluster(), found.isRestore(), found.seconds(), found.format());
    int size = found.seeds().size();
    var settings = new BoardSettings(DirectoryApp.NAME, size, "", List.of(), "");
    put(
        new BoardEntry(
            DirectoryApp.NAME, settings, takeGroup(), found.seeds(), size, List.of(), null, false));
    return Optional.empty();
  }

  private Optional<Rejection> setRestoring(@Nullable Boolean isRestoring) {
    if (Boolean.TRUE.equals(isRestoring)) {
      if (isRestoring() || hasBoards()) {
        return ChangeRejection.STALE.because("a restore is under way, or the cluster has boards");
      }
    } else if (!isRestoring()) {
      return ChangeRejection.STALE.because("no restore is under way");
    }
    header = header.with(nextGroup(), header.era(), isRestoring);
    return Optional.empty();
  }

  private Optional<Rejection> succeed(DirectoryChange.Succeed change) {
    Succession known = header.succession();
    boolean isRepeated = known != null && known.source() == change.source();
    if (!isRepeated && (!isRestoring() || (known != null && hasBoards()))) {
      return ChangeRejection.STALE.because("the cluster does not come from that backup");
    }
    boolean didReplace = known != null && isRepeated && known.replaces();
    boolean isTrial = change.isTrial() != null || (known != null && isRepeated && known.yields());
    long seconds =
        known != null && isRepeated
            ? known.founded()
            : requireNonNullElse(change.seconds(), founded());
    header =
        header.with(
            new Succession(change.source(), didReplace || change.replaces(), seconds, isTrial));
    // Another backup of that cluster may lack some of its addresses, or all.
    boolean keepsFormer = isRepeated && format() >= Formats.CONTESTED_SIDES;
    setFormerServers(
        keepsFormer
            ? Stream.concat(formerServers.stream(), change.servers().stream()).distinct().toList()
            : change.servers());
    if (change.replaces() && !didReplace) {
      header = header.with(fence().withOnlyKinOf(clusterId()));
    }
    return Optional.empty();
  }

  private void setFormerServers(List<Address> addresses) {
    formerServers = List.copyOf(addresses);
    formerServersHash = addresses.isEmpty() ? StateHash.ZERO : DirectoryJson.hash(formerServers);
  }

  private Optional<Rejection> setFence(Optional<FenceRecord> next) {
    next.ifPresent(fence -> header = header.with(fence));
    return next.isPresent()
        ? Optional.empty()
        : ChangeRejection.STALE.because("that is known, or the fence has changed since");
  }

  private BoardRules boardRules() {
    return new BoardRules(this, loads, placement, planner);
  }

  RecoveryRules recoveryRules() {
    return new RecoveryRules(this, new ServerRules(this, loads));
  }

  private void replace(@Nullable BoardEntry old, @Nullable BoardEntry board) {
    if (old != null) {
      boardsByName.remove(old.name());
      boardsByGroup.remove(old.group());
      exposedBoards.remove(old.name());
      placement.remove(old);
      count(old, -1);
    }
    if (board != null) {
      boardsByName.put(board.name(), board);
      boardsByGroup.put(board.group(), board);
      if (board.isExposed()) {
        exposedBoards.put(board.name(), board);
      }
      placement.add(board);
      count(board, 1);
    }
    observer.onBoard(old, board);
  }

  private void count(BoardEntry board, int sign) {
    loads.count(board, sign);
    boardsByApp.merge(
        board.settings().app(), sign, (had, more) -> had + more == 0 ? null : had + more);
    if (board.founding() != null) {
      foundings += sign;
      foundingChars += (long) sign * board.founding().initJson().length();
    }
  }

  private void rehash(@Nullable FleetPosition old, @Nullable FleetPosition position) {
    if (isWhole()) {
      positionsHash =
          positionsHash.minus(DirectoryJson.hash(old)).plus(DirectoryJson.hash(position));
    }
  }
}
