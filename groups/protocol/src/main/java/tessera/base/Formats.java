package tessera.base;

import java.util.OptionalInt;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The versions of the wire and disk formats. {@code docs/formats.md} says how a format may change,
 * and {@code GoldenBytesTest} detects a change.
 */
public final class Formats {
  /** The first change after a release raises this. */
  private static final int NEWEST = 14;

  /** The oldest and the newest format that this build can read. */
  public static final Range DISK = new Range(6, NEWEST);

  /** No release wrote this version, and it had replay rules of its own, so it is not read. */
  private static final int UNRELEASED = 8;

  /**
   * The oldest format that this build can write. A cluster has it until it is given a later {@link
   * ActiveFormat}. It rises when a release drops live upgrades from a format, so nothing that is
   * stored or hashed may depend on it.
   */
  public static final int OLDEST_WRITTEN = 12;

  /**
   * The first format whose records name their format. A record whose layout has not changed since
   * then still names it, and boards' digests count from it, so this value must never change.
   */
  public static final int FIRST_VERSIONED = 11;

  /** The directory records the era in which a deleted board was sealed. */
  public static final int SEALED_ERAS = 12;

  /**
   * A resize keeps a board's absentees, a history records what it has cut, and a replica tells a
   * copier of the edits that it may yet take back from its own disk.
   */
  public static final int WHOLE_HISTORIES = 14;

  /** A frozen replica is duplicated like a kept copy, and keeps its name when it is set aside. */
  public static final int DUPLICATED_FROZEN = 13;

  /** The record of kept copies has their notes, and a long one is replaced range by range. */
  public static final int COPY_NOTES = 13;

  /** The directory knows the servers' heaps, and moves boards off one that is full. */
  public static final int HEAP_PLACEMENT = 12;

  /** The outcome of an edit with relative versions has a fingerprint that can leave them out. */
  public static final int SPLIT_FINGERPRINTS = 12;

  /** A board keeps the outcomes that a loss has renumbered, and gives any app the new numbers. */
  public static final int RENUMBERED_EDITS = 12;

  /** A board that is being deleted hands its moves' outcomes to their other boards. */
  public static final int OUTCOME_HANDOVER = 12;

  /** A voter says that a move is settled, instead of having it aborted. */
  public static final int SETTLED_VOTES = 12;

  /** A berth plan says "held" instead of "full" if its holds may free the room. */
  public static final int ROOM_OF_HOLDS = 12;

  /** Heartbeats say which links are jammed, and whether their sender's own link is too narrow. */
  public static final int JAM_REPORTS = 14;

  /** A berth plan records the names that pass to another berth or crane. */
  public static final int REUSED_NAMES = 13;

  /** A patch's {@code add} can have {@code ifAbsent}, and one {@code equip} can renumber a quay. */
  public static final int GUARDED_ADDITIONS = 14;

  /** The replay log of a user's app has every call, and not only the applied edits. */
  public static final int EXACT_REPLAY = 13;

  /** A board's snapshot says when it last went on from an accepted loss. */
  public static final int DATED_LOSSES = 12;

  /** An app's reason that means something else to clients gets a prefix. */
  public static final int RESERVED_REASONS = 12;

  /** An heir claims a deposited proof, and a lineage logs the mark from which it was inherited. */
  public static final int CLAIMED_PROOFS = 12;

  /** A board tells a backup its era and its tallies of moves, and a restore uploads those. */
  public static final int BACKUP_PROVENANCE = 13;

  /** A restored directory records the cluster of its backup, and whether it replaces that. */
  public static final int SUCCESSION = 13;

  /** The confirmation of a retry names the earlier try that was applied. */
  public static final int APPLIED_TRIES = 13;

  /** Each era of a board has a random id, which clients send back. */
  public static final int ERA_IDS = 13;

  /** The message that opens a restored board says when it was sent, and snapshots keep that. */
  public static final int DATED_RESTORES = 13;

  /** A batch's mark lists its ledgers, so that an unreadable last write harms no others. */
  public static final int LISTED_MARKS = 13;

  /** A busy log's batches name a write of the front log, which has their successors. */
  public static final int FRONT_LOG = 13;

  /** An edit has no time while the clocks are tied, and a marked one after a time was set back. */
  public static final int DOUBTED_TIMES = 13;

  /** An accepted loss can leave out the boards with edits whose fate is unknown. */
  public static final int SURE_LOSSES = 13;

  /** A recovering directory takes a drain or a removal back without judging it again. */
  public static final int LOST_DUTIES = 13;

  /** A recovery's list of awaited servers cannot bring back a stranger that has been removed. */
  public static final int EXCUSED_STRANGERS = 13;

  /** A side is fenced by one that has edits of its own, and a restore can be a trial. */
  public static final int CONTESTED_SIDES = 14;

  /** A recovery records its awaited strangers with its id, and only an operator excuses them. */
  public static final int KEPT_STRANGERS = 14;

  /** A recovering directory takes back the commits that a purged decider owes. */
  public static final int OFFERED_COMMITS = 14;

  /** The id of a board's ninth era joins its two oldest, instead of leaving one out. */
  public static final int MERGED_ERAS = 14;

  /** A board is told that an edit has no {@code at}, and can be set to require one. */
  public static final int UNDATED_EDITS = 13;

  /** A survivor with bad sectors begins a new history, and spares the old one for a kept copy. */
  public static final int SPARED_HISTORIES = 13;

  /** A link may send jumbo datagrams, and probes for them with padding. */
  public static final int JUMBO_DATAGRAMS = 13;

  /** A heartbeat says how busy its sender is, how late its disk, and whom it does not reach. */
  public static final int VITALS = 13;

  /** Some edits in a history carry the state before them, and a board serves its past states. */
  public static final int BASES = 13;

  /**
   * A board has labels, and a deletion that can be undone, which the directory notes. Servers
   * survey the boards' heads.
   */
  public static final int BOARD_MARKS = 13;

  /** An edit of one board can name the {@code seq} at which alone it applies. */
  public static final int SEQ_GUARDS = 13;

  /** A board takes a stand-in for a member that is away, and that member keeps its history. */
  public static final int STAND_INS = 13;

  /** A server that cannot read all of its datagrams can ask its peers for fewer. */
  public static final int RATIONS = 13;

  /** A replica can ask a peer for a page of history as one compressed block. */
  public static final int PACKED_HISTORY = 13;

  /** A snapshot names the origin of its history, which takes lost edits back from kept copies. */
  public static final int BORROWED_HISTORY = 13;

  /** A former member keeps its history, and lends from it, until the members lack none of it. */
  public static final int PARKED_HISTORIES = 13;

  /** A restored board knows the size and the pins with which it was created. */
  public static final int CREATED_SETTINGS = 14;

  /** A change of a board's settings, or an operator's order, names the revision at its sending. */
  public static final int REVISIONS = 14;

  /** The feed reads boards through relays, and a keeper tells it only of surveys that are new. */
  public static final int RELAYED_FEED = 14;

  /** A board knows when a client last changed it, and the directory whose edits were given up. */
  public static final int DATED_CHANGES = 14;

  /** A board orders and remembers an empty revert, and the rejection of another era's version. */
  public static final int ORDERED_OUTCOMES = 14;

  /** A replica that has no majority tells a survey its size. */
  public static final int SIZES_OF_STALLED = 14;

  /** A vote, and the outcome of a multi-board edit, can name a deletion or a quota. */
  public static final int NAMED_OBSTACLES = 14;

  /** A roster swaps a server in one change, whose newcomer may first be a guest of the view. */
  public static final int SWAPS = 14;

  /** Format 11 has wire version 8, and the two rise together from there. */
  private static final int WIRE_LAG = 3;

  /** The wire versions of the formats that this build can write. */
  public static final Range WIRE = wireOf(OLDEST_WRITTEN, DISK.newest());

  /**
   * The first byte of each datagram. It identifies the layout and signature of the hello message.
   * Servers negotiate all other versions with that message, so this value must never change.
   */
  public static final byte ENVELOPE = 2;

  /** An inclusive range of versions. */
  public record Range(int oldest, int newest) {
    public static Range read(Decoder in) {
      return new Range(in.int31(), in.int31());
    }

    public void write(Encoder out) {
      out.number(oldest).number(newest);
    }

    public boolean contains(long version) {
      return oldest <= version && version <= newest;
    }

    public OptionalInt newestSharedWith(Range other) {
      int version = Math.min(newest, other.newest);
      return contains(version) && other.contains(version)
          ? OptionalInt.of(version)
          : OptionalInt.empty();
    }

    @Override
    public String toString() {
      return oldest == newest ? Integer.toString(newest) : oldest + " to " + newest;
    }
  }

  private Formats() {}

  /** Returns the wire versions of a range of formats. */
  public static Range wireOf(int oldestFormat, int newestFormat) {
    return new Range(oldestFormat - WIRE_LAG, newestFormat - WIRE_LAG);
  }

  public static int formatOfWire(int version) {
    return version + WIRE_LAG;
  }

  public static boolean isReadable(long diskVersion) {
    return DISK.contains(diskVersion) && diskVersion != UNRELEASED;
  }

  /** Lists the disk versions that this build can read, for a message. */
  public static String readableVersions() {
    return IntStream.rangeClosed(DISK.oldest(), DISK.newest())
        .filter(Formats::isReadable)
        .mapToObj(Integer::toString)
        .collect(Collectors.joining(", "));
  }

  /**
   * Stops a server that finds data in a version that it would misread. Such data is not treated as
   * corrupt.
   */
  public static void requireReadable(String what, long version) {
    if (!isReadable(version)) {
      throw unreadable(what, version);
    }
  }

  public static UnknownFormatException unreadable(String what, long version) {
    return new UnknownFormatException(
        "%s has format version %d, but this release reads only %s: %s"
            .formatted(what, version, readableVersions(), remedyFor(version)));
  }

  private static String remedyFor(long version) {
    if (version == UNRELEASED) {
      return "run the release that writes format 10, make a backup, and restore it with this one";
    }
    return version > DISK.newest()
        ? "run the newer release that wrote it"
        : "upgrade one release at a time, or let the server refill an empty disk";
  }
}
