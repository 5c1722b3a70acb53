package tessera.api;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import tessera.base.ServerId;

/**
 * What an operator asks of the fleet. Each is safe to repeat, and succeeds with a {@link Report}.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "op")
public sealed interface Command extends Request {
  /** In a rescue, stands for every board that it applies to. */
  String ALL_BOARDS = "";

  /** Gathers {@link Report.Fleet} from all the servers that answer in time. */
  record Status() implements Command {}

  /** Lists the boards as the asked server's mirror shows them. */
  record ListBoards() implements Command {}

  /** Gathers {@link Report.Board} from one board's replicas. */
  record Describe(String board) implements Command {}

  /** Moves every replica off a server, which goes on taking requests. */
  record Drain(ServerId server) implements Command {}

  /** Takes back a drain or a removal. */
  record Undrain(ServerId server) implements Command {}

  /** Drains a server, dead or alive, and stops telling clients of it. */
  record Remove(ServerId server) implements Command {}

  record Resize(String board, int replicas) implements Command {}

  /** Is answered once the board is gone. */
  record Delete(String board) implements Command {}

  /**
   * The operator's word that a server's disk is not an old copy, for boards that lack a majority.
   *
   * @param isConfirmed false to be told what it would do
   */
  record Vouch(ServerId server, String board, boolean isConfirmed) implements Command {}

  /** The operator's word that these servers' disks are gone, for boards that lack a majority. */
  record AcceptLoss(List<ServerId> lost, String board, boolean isConfirmed) implements Command {}

  /**
   * Between servers: gather {@link Report.Findings} from these, passing shares of the list on.
   *
   * @param subjects the groups to report on, whatever their state. If there are none, each server
   *     reports only its replicas that are in trouble
   * @param sites where the servers are, for one that knows only its neighbours
   */
  record Survey(
      List<ServerId> servers,
      List<Survey.Subject> subjects,
      long timeoutMillis,
      List<Report.Site> sites)
      implements Command {
    /**
     * A group to report on.
     *
     * @param epoch of the latest roster that the asker knows. A server that has no replica reports
     *     too, if it knows a later one
     */
    public record Subject(int group, long epoch) {}
  }

  /** Between servers: a question to one that keeps the whole directory. It changes nothing. */
  sealed interface Inquiry extends Command {}

  /**
   * Asks for a board's {@link Report.Location}.
   *
   * @param isFresh whether the directory itself should be asked first, if it can be
   */
  record Locate(String board, boolean isFresh) implements Inquiry {}

  /** Asks that the holder's excerpt show these groups too, of which it has something on disk. */
  record Follow(ServerId holder, List<Integer> groups) implements Inquiry {}

  /** Asks for all the {@link Report.Sites}. */
  record ListSites() implements Inquiry {}

  /** Asks for the next {@link Report.Rosters}, from after that name. */
  record ListRosters(String after) implements Inquiry {}

  /** Between servers: carry out a confirmed rescue on your own replicas. */
  record Rescue(List<Rescue.Order> orders) implements Command {
    /**
     * Accepts the loss of all but the survivors, or without any, vouches.
     *
     * @param epoch of the roster that was found stalled. An order that comes late must not befall a
     *     later one
     */
    public record Order(int group, long epoch, List<ServerId> survivors) {}
  }
}
