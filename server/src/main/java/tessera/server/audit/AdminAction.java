package tessera.server.audit;

import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tessera.api.ActionLog;
import tessera.api.Answer;
import tessera.api.BackupRequest;
import tessera.api.CatalogRequest;
import tessera.api.Command;
import tessera.api.KeptCopyName;
import tessera.api.Report;
import tessera.api.Request;
import tessera.base.ServerId;

/**
 * An administrative request, as the audit log describes it.
 *
 * @param target the board or server that it concerns, or an empty string
 * @param isRationed whether its records count against its subject's {@link RecordRations}
 * @param command the id under which the command that sent it has kept a record of its own
 */
public record AdminAction(
    String subject,
    String action,
    String target,
    String details,
    boolean isRationed,
    @Nullable String command) {
  /** The HTTP header with {@link #command}. */
  public static final String COMMAND_HEADER = "X-Tessera-Command";

  /** Stands in place of the subject of an action that no client has asked this server for. */
  static final String SERVER = "(server)";

  static final String LABEL = "label";
  private static final String BACKUP = "backup-or-restore";

  /** It has room for the longest change of labels. */
  private static final int MAX_DETAILS_CHARS = 10 << 10;

  public AdminAction {
    details = details.substring(0, Math.min(details.length(), MAX_DETAILS_CHARS));
  }

  /** Where an action's record must be, if it is not on two servers in good time. */
  enum Minimum {
    /** The action waits, and is then refused. */
    TWO_SERVERS,
    /** The action frees disks or saves what is on them, so full disks must not stop it. */
    ONE_DISK_IF_ANY_IS_FULL,
    /** The action is what a server needs when all its peers are gone. */
    ONE_DISK
  }

  /** Describes an admin's action. */
  public AdminAction(String subject, String action, String target, String details) {
    this(subject, action, target, details, false, null);
  }

  /** Returns the same action by a subject that is not an admin. */
  public AdminAction rationed() {
    return new AdminAction(subject, action, target, details, true, command);
  }

  /** Returns the same action with a {@link #command}, unless that is absent or is no such id. */
  public AdminAction sentBy(@Nullable String id) {
    boolean isId = id != null && id.matches("[0-9a-f-]{36}");
    return new AdminAction(subject, action, target, details, isRationed, isId ? id : null);
  }

  Minimum minimum() {
    return switch (action) {
      case "vouch", "accept-loss", "adopt", "remove", ActionLog.GIVE_UP -> Minimum.ONE_DISK;
      case "delete", "purge" ->
          KeptCopyName.matches(target) ? Minimum.ONE_DISK : Minimum.ONE_DISK_IF_ANY_IS_FULL;
      case BACKUP, ActionLog.EXPIRE -> Minimum.ONE_DISK_IF_ANY_IS_FULL;
      default -> Minimum.TWO_SERVERS;
    };
  }

  /** Returns whether it takes many requests, which share a record even after one has succeeded. */
  boolean isSession() {
    return action.equals(BACKUP);
  }

  /**
   * Describes a request, unless it is not administrative. Edits are in their boards' histories, and
   * reads and dry runs change nothing. All requests of a backup are the same action, and a restore
   * is recorded by the request that makes each board.
   */
  public static Optional<AdminAction> of(String subject, Request request) {
    AdminAction action = null;
    if (request instanceof Request.FoundCluster found) {
      String details =
          switch (found.step()) {
            case INIT -> "";
            case BEGIN_RESTORE -> "restore=begun";
            case END_RESTORE -> "restore=ended";
          };
      action = new AdminAction(subject, "init", "", details);
    } else if (request instanceof Request.CreateBoard create) {
      String pins = create.servers().isEmpty() ? "" : " servers=" + names(create.servers());
      String details = "app=" + create.app() + " replicas=" + create.replicas() + pins;
      action = new AdminAction(subject, "create", create.board(), details);
    } else if (request instanceof Command.Delete delete) {
      action = new AdminAction(subject, "purge", delete.board(), "");
    } else if (request instanceof CatalogRequest.SetDeleted order) {
      action =
          new AdminAction(subject, order.isDeleted() ? "delete" : "undelete", order.board(), "");
    } else if (request instanceof CatalogRequest.Relabel change) {
      String details = "set=" + new TreeMap<>(change.set()) + " removed=" + change.removed();
      action = new AdminAction(subject, LABEL, change.board(), details);
    } else if (request instanceof Command.Resize resize) {
      action = new AdminAction(subject, "resize", resize.board(), "replicas=" + resize.replicas());
    } else if (request instanceof Request.Retention retention && retention.isChange()) {
      String details =
          retention.requireAt() == null
              ? "days=" + retention.days()
              : "requireAt=" + retention.requireAt();
      action = new AdminAction(subject, "retain", retention.board(), details);
    } else if (request instanceof BackupRequest.Retain retain && retain.days() != 0) {
      action = new AdminAction(subject, "retain", retain.board(), "days=" + retain.days());
    } else if (request instanceof Command.Drain drain) {
      action = new AdminAction(subject, "drain", drain.server().name(), "");
    } else if (request instanceof Command.Undrain undrain) {
      action = new AdminAction(subject, "undrain", undrain.server().name(), "");
    } else if (request instanceof Command.FinalizeUpgrade) {
      action = new AdminAction(subject, "finalize", "", "");
    } else if (request instanceof Command.PauseReplacement pause) {
      action = new AdminAction(subject, "replacement", "", "paused=" + pause.isPaused());
    } else if (request instanceof Command.Remove remove) {
      action = new AdminAction(subject, "remove", remove.server().name(), "");
    } else if (request instanceof Command.Vouch vouch && vouch.isConfirmed()) {
      String server =
          vouch.servers().isEmpty() ? Command.Vouch.ALL_SERVERS : names(vouch.servers());
      action = new AdminAction(subject, "vouch", vouch.board(), "server=" + server);
    } else if (request instanceof Command.AcceptLoss loss && loss.isConfirmed()) {
      String risk = loss.allowsUnsafeVersions() ? "unsafe-versions=true " : "";
      action =
          new AdminAction(
              subject, "accept-loss", loss.board(), risk + "lost=" + names(loss.lost()));
    } else if (request instanceof Command.AdoptServers adopt && adopt.isConfirmed()) {
      String details = "set-aside=" + adopt.setsAside() + " servers=" + names(adopt.servers());
      action = new AdminAction(subject, "adopt", "", details);
    } else if (request instanceof BackupRequest.ListBoards
        || request instanceof BackupRequest.ReadHistory
        || request instanceof BackupRequest.Export) {
      action = new AdminAction(subject, BACKUP, "", "");
    } else if (request instanceof BackupRequest.Retire retire) {
      action = new AdminAction(subject, "restore", "", "retired=" + retire.names().size());
    } else if (request instanceof BackupRequest.Succeed succeed && succeed.replaces()) {
      action =
          new AdminAction(subject, "restore", "", "replaces=" + Long.toHexString(succeed.source()));
    } else if (request instanceof BackupRequest.Enter enter) {
      action = new AdminAction(subject, "restore", enter.board(), "");
    }
    return Optional.ofNullable(action);
  }

  /**
   * Returns whether a step of making a board can have no effect, given the answer to a read of that
   * board's retention. A name is never used twice, so a board that has answered cannot be made.
   */
  public static boolean changesNothing(Request step, Answer retention) {
    return retention instanceof Report.Retention present
        && !(step instanceof Request.Retention wish && wish.days() != present.retainDays());
  }

  private static String names(List<ServerId> servers) {
    return servers.stream().map(ServerId::name).collect(Collectors.joining(","));
  }
}
