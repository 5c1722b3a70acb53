package tessera.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.base.Address;
import tessera.base.ClusterId;
import tessera.base.Member;
import tessera.base.ServerId;

/**
 * An operator's request to the fleet. Each is idempotent, and returns a {@link Report} on success.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "op")
public sealed interface Command extends Request {
  /** In a rescue command, selects every board to which the command applies. */
  String ALL_BOARDS = "";

  /** Gathers {@link Report.Fleet} from all the servers that answer in time. */
  record Status() implements Command {}

  /** Lists the boards in a mirror of the directory, and the kept copies of servers that answer. */
  record ListBoards() implements Command {}

  /** Gathers {@link Report.Board} from one board's replicas. */
  record Describe(String board) implements Command {}

  /** A command that a later one can reverse. */
  sealed interface Order extends Command {
    /** Names what it sets, for the directory's {@link Revisions}. */
    String setting();

    static String dutyOf(ServerId server) {
      return "duty " + server.name();
    }

    /** Making a board and bringing it back set this too. */
    static String existenceOf(String board) {
      return "existence " + board;
    }
  }

  /** An order that is refused if it would reverse what has been set since this revision. */
  record Since(long revision, Order order) implements Command {}

  /** Asks for the directory's {@link CatalogAnswer.Revision}. */
  record FindRevision(List<String> settings) implements Inquiry {}

  /** Moves every replica off a server, which goes on taking requests. */
  record Drain(ServerId server) implements Order {
    @Override
    public String setting() {
      return Order.dutyOf(server);
    }
  }

  /** Cancels a drain or a removal. */
  record Undrain(ServerId server) implements Order {
    @Override
    public String setting() {
      return Order.dutyOf(server);
    }
  }

  /** Drains a server, whether it is up or down, and stops advertising it to clients. */
  record Remove(ServerId server) implements Order {
    @Override
    public String setting() {
      return Order.dutyOf(server);
    }
  }

  /** Activates the newest format of the servers' builds. No server can go back after that. */
  record FinalizeUpgrade() implements Command {}

  /** Stops or resumes the automatic replacement of servers that are down. */
  record PauseReplacement(boolean isPaused) implements Order {
    @Override
    public String setting() {
      return "replacement";
    }
  }

  /**
   * Asks whether every board keeps a majority without these servers, in a {@link Report.StopCheck}.
   */
  record CheckStop(List<ServerId> servers) implements Command {}

  /**
   * Tells a member of the directory that these processes are about to be stopped, or with none
   * withdraws the claim. The answer is {@link Report.ClaimedStops}.
   */
  record ClaimStop(String id, List<Member> processes) implements Command {}

  record Resize(String board, int replicas) implements Order {
    @Override
    public String setting() {
      return "replicas " + board;
    }
  }

  /** Purges a board. The answer comes once the board is gone. */
  record Delete(String board) implements Order {
    @Override
    public String setting() {
      return Order.existenceOf(board);
    }
  }

  /**
   * The operator asserts that servers' disks are not old copies, for boards that lack a majority.
   *
   * @param servers none for every server that answers
   * @param isConfirmed false for a dry run
   */
  record Vouch(List<ServerId> servers, String board, boolean isConfirmed) implements Command {
    /** What users write in place of the servers' names. */
    public static final String ALL_SERVERS = "*";

    public Vouch(ServerId server, String board, boolean isConfirmed) {
      this(List.of(server), board, isConfirmed);
    }
  }

  /**
   * The operator asserts that these servers' disks are lost, for boards that lack a majority. With
   * no servers, it applies only to boards whose last era has not begun, or that need writes which
   * were given up.
   *
   * @param allowsUnsafeVersions whether it includes boards whose apps cannot renew their versions
   * @param isOnlyIfSure whether it leaves out boards that have {@link UnsureEdits}
   */
  record AcceptLoss(
      List<ServerId> lost,
      String board,
      boolean isConfirmed,
      boolean allowsUnsafeVersions,
      boolean isOnlyIfSure)
      implements Command {
    public AcceptLoss(List<ServerId> lost, String board, boolean isConfirmed) {
      this(lost, board, isConfirmed, false);
    }

    public AcceptLoss(
        List<ServerId> lost, String board, boolean isConfirmed, boolean allowsUnsafeVersions) {
      this(lost, board, isConfirmed, allowsUnsafeVersions, false);
    }
  }

  /**
   * Takes servers that follow another directory into this one. The answer is a {@link
   * Report.Adoption}.
   *
   * @param setsAside whether a later era on those servers becomes a kept copy, and does not go on
   * @param isConfirmed false for a dry run
   */
  record AdoptServers(List<ServerId> servers, boolean setsAside, boolean isConfirmed)
      implements Command {}

  /** Opens a meeting with a server of another cluster, which answers with its own introduction. */
  record Meet(Report.Introduction caller) implements Command {}

  /** Tells a server of this cluster about rivals that the directory is unable to record. */
  record SpreadFence(long cluster, List<Standing> rivals) implements Command {}

  /**
   * Asks a server of another cluster for its {@link Report.ServerHoldings}.
   *
   * @param sealsThrough the highest group whose deletion is of interest, or null for any
   */
  record ShowHoldings(@JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer sealsThrough)
      implements Command {
    public ShowHoldings() {
      this(null);
    }
  }

  /**
   * Asks whether a server may join this cluster by itself. If it may, the answer is the {@link
   * Report.Sites} of the directory's members.
   */
  record JoinLate(long cluster, Report.ServerHoldings holdings) implements Command {}

  /**
   * Has a lane of another cluster join the adopter's, if it still holds what it has shown.
   *
   * @param setAside the groups whose era on that server must not go on
   * @param members where the adopter's directory is
   */
  record TakeCluster(
      Report.Holdings shown, Standing adopter, List<Integer> setAside, List<Report.Site> members)
      implements Command {}

  /**
   * Sent between servers to gather {@link Report.Findings}. The receiver delegates parts of the
   * list to other servers.
   *
   * @param subjects the groups to report on, whatever their state. If there are none, each server
   *     reports only its unhealthy replicas
   * @param sites the servers' addresses, for a receiver that knows only its neighbours
   * @param rollCall if present, only those servers report that have offered the directory all that
   *     it has lost
   */
  record Survey(
      List<ServerId> servers,
      List<Survey.Subject> subjects,
      long timeoutMillis,
      List<Report.Site> sites,
      Survey.@Nullable RollCall rollCall)
      implements Command {
    public Survey(
        List<ServerId> servers,
        List<Survey.Subject> subjects,
        long timeoutMillis,
        List<Report.Site> sites) {
      this(servers, subjects, timeoutMillis, sites, null);
    }

    /**
     * A group to report on.
     *
     * @param epoch the epoch of the latest roster that the sender knows. A server that has no
     *     replica reports too, if it knows a later one
     */
    public record Subject(int group, long epoch) {}

    /**
     * Calls the servers of a recovery.
     *
     * @param era the directory's era
     * @param directory the servers that it is on, which a stale mirror may not know
     * @param successor present before that era begins. The servers then report once they have
     *     agreed to take this id
     * @param strangers present with the successor, unless the sender's build is before format 14.
     *     The directory's servers then also store these names, for which the era must wait
     */
    public record RollCall(
        int era,
        List<ServerId> directory,
        @Nullable ClusterId successor,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<ServerId> strangers) {
      public RollCall(int era, List<ServerId> directory, @Nullable ClusterId successor) {
        this(era, directory, successor, null);
      }
    }
  }

  /** Asks another server for its own {@link Report.Copies}. */
  record ListCopies() implements Command {}

  /** A step by which a server duplicates a kept copy on another. */
  sealed interface Duplication extends Command {
    String board();
  }

  /**
   * Asks what another server has of a kept copy. If anything, that is a {@link Report.CopyHeld}.
   */
  record CheckCopy(String board) implements Duplication {}

  /**
   * Begins a transfer if the answer is {@link Answer.Reached}. It is {@link Answer.Created} if the
   * server has the copy, or is getting it from another.
   *
   * @param transfer tells this transfer from all others: the sender's name, its incarnation and a
   *     count, with slashes between them
   */
  record OfferCopy(
      String board,
      String transfer,
      String original,
      long setAsideAt,
      long bytes,
      boolean isPacked,
      boolean wasIntact)
      implements Duplication {}

  /** Continues a transfer. Pieces are numbered from 0, and each gets {@link Answer.Reached}. */
  record CopyPiece(String board, String transfer, int number, CopyPiece.Kind kind, byte[] bytes)
      implements Duplication {
    /** What the bytes are. */
    public enum Kind {
      CHECKPOINT,
      RECORDS,
      HISTORY,
      END
    }
  }

  /**
   * Asks a member whether it lacks any edit that a former member still has. It answers with {@link
   * Answer.Reached} if it does not, and otherwise goes on to {@linkplain RecallEdits ask} for them.
   *
   * @param bounds for each stretch of those edits, the ordinal before it and its last
   */
  record OfferEdits(int group, ServerId holder, List<Long> bounds) implements Command {}

  /**
   * Asks a former member for the first edits between two {@code seq}s that have no gap between
   * them. It answers with {@link Answer.Edits} or {@link Answer.Lacking}, and like {@link
   * BorrowEdits} gives only edits of the board with this origin and era.
   */
  record RecallEdits(
      int group, String board, long origin, String era, long after, long last, long afterOrdinal)
      implements Command {}

  /** A read-only query from one server to a keeper of the whole directory. */
  sealed interface Inquiry extends Command {}

  /**
   * Asks for a board's {@link Report.Location}.
   *
   * @param isFresh whether the directory itself should be asked first, if it can be
   */
  record Locate(String board, boolean isFresh) implements Inquiry {}

  /** Asks that the holder's excerpt also include these groups, for which it has data on disk. */
  record Follow(ServerId holder, List<Integer> groups) implements Inquiry {}

  /**
   * Asks a seed where a server may fill its empty mirror. The answer is the {@link Report.Sites} of
   * a keeper that will feed it an excerpt, or {@link Answer.Reached} if it may follow the seed's
   * whole mirror, or a refusal that says when to ask again.
   *
   * @param seeds the server's other seeds, of which this cluster must know most, unless it knows
   *     the server itself. The list is empty if most seeds have named this cluster
   */
  record Join(ServerId server, Address address, String zone, List<Address> seeds)
      implements Inquiry {}

  /**
   * Asks a seed whether a server that reaches none of its keepers may go past them at once. It may
   * if the answer is {@link Answer.Reached}.
   */
  record Bypass() implements Inquiry {}

  /**
   * Takes a reminder to the directory, since its decider is deleted. The answer is a verdict if the
   * decider has left an {@link OwedCommit}, and otherwise what a request for that board gets.
   */
  record Recall(MultiBoardStep.Remind reminder) implements Inquiry {}

  /** Asks whether a board was purged. The answer is {@link Report.Accepted} if it was. */
  record FindPurged(String board) implements Inquiry {}

  /** Asks which era of a board the directory lists now. The answer has it as its {@code seq}. */
  record FindEra(String board) implements Inquiry {}

  /** Asks for the {@link Report.Sites} of the servers that may have a kept copy. */
  record LocateCopy(String board) implements Inquiry {}

  /** Asks for the {@link Report.Copies} that are on record for a board. */
  record FindCopies(String board) implements Inquiry {}

  /**
   * Asks a kept copy for the first {@link Answer.Edits} that it has between two {@code seq}s, with
   * their bases. It gives only edits that are also those of the board with this origin and era.
   */
  record BorrowEdits(String board, long origin, String era, long after, long last)
      implements Inquiry {}

  /**
   * Asks the directory itself whether there is no such kept copy, given that these servers lack it.
   * If that is not certain, the answer is a refusal.
   */
  record DenyCopy(String board, List<ServerId> lacking) implements Inquiry {}

  /**
   * Asks for the {@link Report.CopyPlan} for some of a lane's kept copies.
   *
   * @param waiter the lane's incarnation, if it asks only whether it must wait for a copy before it
   *     is ready. The copies are then those that its server lacks, and none stands for all
   */
  record PlanCopies(
      ServerId lane,
      List<String> boards,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long waiter)
      implements Inquiry {
    public PlanCopies(ServerId lane, List<String> boards) {
      this(lane, boards, null);
    }
  }

  /** Asks for all the {@link Report.Sites}. */
  record ListSites() implements Inquiry {}

  /** Asks for the {@link Report.Roll}, which also names the servers that were removed. */
  record ListServers() implements Inquiry {}

  /** Asks for the page of {@link Report.Rosters} that follows the given name. */
  record ListRosters(String after) implements Inquiry {}

  /** Tells another server to carry out a confirmed {@link Vouch} on its own replicas. */
  record Rescue(List<Rescue.Order> orders) implements Command {
    /**
     * One replica to vouch for.
     *
     * @param epoch the epoch of the roster that was found stalled. A delayed order must not affect
     *     a later roster
     */
    public record Order(int group, long epoch) {}
  }

  /**
   * Tells the server with the best copy of the directory to go on with these survivors.
   *
   * @param epoch the epoch of the roster that was found stalled
   * @param cluster the id that the recovered directory takes
   */
  record ForceDirectory(long epoch, List<ServerId> survivors, ClusterId cluster)
      implements Command {}

  /**
   * Asks whether another server objects to a rebuild of the directory. If it does not, it answers
   * with its {@link Report.Claimants}.
   *
   * @param epoch the epoch of the roster that has no replica left
   */
  record ClaimRebuild(Report.Site rebuilder, long epoch) implements Command {}
}
