package tessera.torture.record;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/** One line of a record. Requests are written when they end, so lines are not in time order. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "is")
public sealed interface Entry {
  // In the run's file.

  /** The first line. Time 0 of the record is {@code unixMs}. */
  record Start(long unixMs, long seed, List<String> servers) implements Entry {}

  /** The run reached a stage. */
  record Mark(Stage stage, long at) implements Entry {}

  enum Stage {
    /** Every replica was seen to be a member of a working view. */
    WHOLE,
    /** The last fault has ended. */
    HEALED,
    FINISHED
  }

  /**
   * A fault. For a process, the interval covers all the time that it may have been away; for the
   * network, only the time when the fault was surely in force; for a disk, the time from its being
   * swapped until it was flushed again.
   *
   * @param sides for a partition, the sets of servers that cannot reach each other
   */
  record Fault(String kind, long from, long to, List<String> servers, List<List<String>> sides)
      implements Entry {
    public static final String KILL = "kill";
    public static final String POWER_LOSS = "power-loss";
    public static final String PAUSE = "pause";
    public static final String PARTITION = "partition";
    public static final String ONE_WAY = "one-way";
    public static final String PARTIAL = "partial";
    public static final String LOSS = "loss";
    public static final String WIPE = "wipe";
    public static final String OLD_DISK = "old-disk";

    /** The last sector that a killed server had written was damaged. */
    public static final String TORN_WRITE = "torn-write";

    /** A new server, until it listens. */
    public static final String ADD = "add";

    /** From the order until the server holds nothing. */
    public static final String DRAIN = "drain";

    /** Any other change of rosters, until it is over. */
    public static final String RESHAPE = "reshape";

    /** From SIGTERM until the server listens again. */
    public static final String STOP = "stop";

    /** From the first step of rotating the secret until all servers have taken the last. */
    public static final String ROTATION = "rotation";

    /** More load than the servers can carry. */
    public static final String SURGE = "surge";

    /** Only time when these servers, a majority of the directory, were surely dead. */
    public static final String NO_DIRECTORY = "no-directory";

    public boolean silencesServers() {
      return List.of(KILL, POWER_LOSS, PAUSE, ADD, STOP).contains(kind);
    }

    public boolean swapsDisk() {
      return List.of(WIPE, OLD_DISK, TORN_WRITE).contains(kind);
    }

    public boolean overlaps(long start, long end) {
      return from <= end && start <= to;
    }

    @Override
    public String toString() {
      return "%s %s from %s to %s"
          .formatted(kind, sides.isEmpty() ? servers : sides, Time.show(from), Time.show(to));
    }
  }

  /** An interval in which the recorder itself did not get to run. */
  record Late(long from, long to) implements Entry {}

  /** Something that should have happened after the faults stopped did not happen in time. */
  record Stuck(String what, long at) implements Entry {}

  /** A server ended without being killed. */
  record Exit(String server, int code, long at) implements Entry {}

  /** A request that must be turned down with the given HTTP status. */
  record Probe(String what, int expected, Exchange exchange) implements Entry {}

  /**
   * One sending of an operator's command that is meant to be carried out.
   *
   * @param subject a server or a board
   * @param replicas for a resize, the new count
   */
  record Command(String verb, String subject, int replicas, Exchange exchange) implements Entry {
    public static final String DRAIN = "drain";
    public static final String REMOVE = "remove";
    public static final String UNDRAIN = "undrain";
    public static final String RESIZE = "resize";
    public static final String DELETE = "delete";

    public boolean is(String other, String what) {
      return verb.equals(other) && subject.equals(what);
    }

    public boolean withdraws(String server) {
      return is(DRAIN, server) || is(REMOVE, server);
    }
  }

  /** A command that must be turned down, with one of these HTTP statuses. */
  record Unsafe(String what, List<Integer> expected, Exchange exchange) implements Entry {}

  /**
   * No board was moving, and the replicas agreed with the directory.
   *
   * @param away the servers that were not asked, since they were to be replaced or removed
   */
  record Rest(long at, Map<String, RosterAtRest> boards, List<String> away) implements Entry {
    public static final String DIRECTORY = ".directory";
  }

  /** A board's roster and view while no board was moving. */
  record RosterAtRest(List<String> roster, long view) {}

  /** What a removed server reported some time after it was restarted, and what another reported. */
  record Removed(Exchange ready, Exchange replicas, Exchange cluster) implements Entry {}

  /** {@code GET /v1/status}, while some servers stay dead and others have rebooted since. */
  record Status(List<String> dead, List<String> restarted, Exchange exchange) implements Entry {}

  /**
   * A truthful {@code vouch} for the disk of a stalled board.
   *
   * @param trial the same command without {@code confirm}, sent a while before
   * @param until when the missing server was started again
   */
  record Vouch(String board, Exchange trial, Exchange confirmed, long until) implements Entry {}

  /** A server was sent SIGTERM and exited. If it never did, {@code ended} is the largest long. */
  record Stopped(String server, long told, long ended) implements Entry {}

  /** A backup that was taken in this time, and then restored to another cluster. */
  record Backup(long from, long to) implements Entry {
    @Override
    public String toString() {
      return "the backup from %s to %s".formatted(Time.show(from), Time.show(to));
    }
  }

  /** A backup that could not be taken, or not be restored. */
  record NoBackup(long from, long to, boolean restoring, String why) implements Entry {}

  // In the run's file, of the experiments that have a cluster of their own.

  /** Names one experiment's cluster. */
  record Experiment(Kind kind, long began) {
    public enum Kind {
      LONG_PAUSE,
      CLOCK_JUMPS,
      BOARD_LOSS,
      DIRECTORY_LOSS,
      CUT_OFF,
      REPLACED,
      PACED_WIPES,
      STAND_INS,
      FULL_DISK,
      SMALL_HEAP
    }

    @Override
    public String toString() {
      return kind + " at " + Time.show(began);
    }
  }

  /** One request of an experiment. The board is empty if it is an edit, which names its own. */
  record Step(
      Experiment experiment, Action action, String board, JsonNode request, Exchange exchange)
      implements Entry {}

  enum Action {
    MAKE,
    /** Asks for an existing board with other settings. */
    MAKE_RIVAL,
    EDIT,
    READ,
    /**
     * A default read, or a library's read or copy, amid the faults. The request has the {@code n}
     * of an edit that it {@code owed}, or 0, and may have a {@code seq} that it is {@code atLeast}.
     */
    SHOWN,
    /** Reads a board with a token that is for another one. */
    READ_FORBIDDEN,
    /** The last of the tries to edit a board through one server, after the faults. */
    LAST_EDIT,
    /** The last of the tries to read a board through one server, after the faults. */
    LAST_READ,
    /** Prints the copy that a stopped server has set aside of a board that was declared lost. */
    SALVAGE,
    /** A command whose answer is not judged, only its effects. */
    COMMAND,
    /** An {@code accept-loss} that the server has the means to recognise as wrong. */
    WRONG_COMMAND,
    /** Asks for the status through a server that reaches a working replica of the board. */
    STATUS
  }

  /**
   * One request of the experiment with the additions to the API. The board is empty unless the
   * request is for exactly one. The request holds its body or its parameters, and any further
   * fields that its kind names.
   */
  record Asked(Experiment experiment, Ask ask, String board, JsonNode request, Exchange exchange)
      implements Entry {}

  enum Ask {
    MAKE,
    EDIT,
    REVERT,
    LABEL,
    DELETE,
    UNDELETE,
    PURGE,
    READ,
    /** A read with {@code seq} or {@code asOf}. */
    PAST,
    HISTORY,
    DIFF,
    /**
     * The request has the number of this {@code page}, and instead of a cursor that of the page
     * {@code after} which it goes on, or 0.
     */
    CHANGES,
    LIST,
    SEARCH,
    /** The request has the token's {@code subject}, and {@code revokedAt} once that has begun. */
    VISIT,
    /** Asks for one board more than a quota allows. */
    EXCEED,
    /** Uses a {@code seq} after a loss. The request has the read from {@code before} it. */
    LOST_READ,
    LOST_PAST,
    LOST_HISTORY,
    LOST_IF_SEQ,
    /** The first page that has events, from a cursor that is not older than that read. */
    LOST_CHANGES
  }

  /** A fault of an experiment. */
  record SideFault(Experiment experiment, String what, long from, long to) implements Entry {
    /** The time in which the firewall's rules for a partition were put in place. */
    public static final String CUT = "cut ";

    public static final String PAUSE = "pause ";
  }

  /**
   * A loss was accepted at that time. A surviving replica held the edits up to {@code keptSeq}, and
   * had been dead since {@code survivorKilledAt}.
   */
  record Loss(Experiment experiment, String board, long keptSeq, long survivorKilledAt, long at)
      implements Entry {}

  /** The last answer to each of several requests, which were repeated until they succeeded. */
  record Retried(Experiment experiment, String after, long since, List<Exchange> answers)
      implements Entry {}

  // The entries of a board's file. One that names several boards is written to each board's file.

  /** {@code PUT /v1/boards/{id}}. */
  record Creation(JsonNode settings, Exchange exchange) implements Entry {}

  /** What {@code /v1/placement} said of the board. */
  record Roster(List<String> servers, long at) implements Entry {}

  /**
   * One sending of an edit.
   *
   * @param clockMs the servers' clock when it was sent
   * @param settled the highest {@code settled} that its client had sent when the answer came
   */
  record Attempt(String subject, JsonNode edit, long clockMs, long settled, Exchange exchange)
      implements Entry {}

  /** A read; a default one has {@link Json#ABSENT} for {@code atLeast}. */
  record Read(long atLeast, Exchange exchange) implements Entry {}

  /** {@code POST /v1/reads}. */
  record Cut(List<String> boards, Exchange exchange) implements Entry {}

  record History(long after, int limit, Exchange exchange) implements Entry {}

  /** A read of the cluster that was restored from the backup begun at that time. */
  record Restored(long backup, Exchange exchange) implements Entry {}

  /** A watch was asked for. The lines of one watch are in the order of their arrival. */
  record Watch(long watch, String server, boolean local, long after, long at) implements Entry {}

  record WatchAnswer(long watch, Exchange exchange) implements Entry {}

  record Event(long watch, long at, JsonNode event) implements Entry {}

  /** A watch was ended by the answer to {@code unwatch}, or else by the loss of its connection. */
  record WatchEnd(long watch, boolean unwatched, long at) implements Entry {}

  /** The board's line in one server's {@code /v1/replicas}. */
  record Replica(String server, long at, JsonNode report) implements Entry {}
}
