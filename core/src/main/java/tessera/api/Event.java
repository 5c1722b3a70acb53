package tessera.api;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.app.StateHash;
import tessera.base.ServerId;

/** An event in the stream that a watcher of a board receives. */
public sealed interface Event {
  String board();

  /** A multi-board edit that holds something on a board, with that board's part. */
  record Held(EditId id, byte[] opsJson) {
    /** Compares the operations by content, which {@code equals} does not. */
    public static boolean areSame(List<Held> some, List<Held> others) {
      boolean same = some.size() == others.size();
      for (int i = 0; same && i < some.size(); i++) {
        same =
            some.get(i).id.equals(others.get(i).id)
                && Arrays.equals(some.get(i).opsJson, others.get(i).opsJson);
      }
      return same;
    }
  }

  /**
   * The board's pending holds. It is sent once a hold has lasted long enough for a person to
   * notice, and again when the holds end.
   */
  record Pending(String board, List<Held> pending) implements Event {}

  /**
   * The whole board, which replaces the watcher's copy.
   *
   * @param sha256 the {@link StateDigest}, which a gateway adds for a reader that asks; it is not
   *     sent to peers
   * @param facts only the answer to a read has them, from format 13 on
   */
  record Snapshot(
      String board,
      long seq,
      StateHash hash,
      long view,
      byte[] stateJson,
      List<Held> pending,
      EraId era,
      @Nullable String sha256,
      @Nullable BoardFacts facts)
      implements Event {
    public Snapshot(
        String board, long seq, StateHash hash, long view, byte[] stateJson, List<Held> pending) {
      this(board, seq, hash, view, stateJson, pending, EraId.FIRST, null, null);
    }

    public Snapshot withSha256() {
      String digest = StateDigest.of(stateJson);
      return new Snapshot(board, seq, hash, view, stateJson, pending, era, digest, facts);
    }

    public Snapshot inEra(EraId other) {
      return new Snapshot(board, seq, hash, view, stateJson, pending, other, sha256, facts);
    }

    public Snapshot with(BoardFacts told) {
      return new Snapshot(board, seq, hash, view, stateJson, pending, era, sha256, told);
    }

    /** Whether it needs an encoding with an era, which only format 13 and later ones have. */
    boolean namesEra() {
      return !era.equals(EraId.FIRST);
    }
  }

  /**
   * One applied edit: this board's part, the hash after it, and the edit's other boards.
   *
   * @param timeMillis the board's time when it was applied, or 0 if it has none
   * @param isTimeUncertain whether the board's time had been set back, and had yet to catch up
   */
  record Edit(
      String board,
      long seq,
      StateHash hash,
      long view,
      String subject,
      String client,
      long n,
      byte[] opsJson,
      List<String> with,
      long timeMillis,
      boolean isTimeUncertain)
      implements Event {
    /** Makes an edit from its {@link #storedView()}. */
    public Edit(
        String board,
        long seq,
        StateHash hash,
        long storedView,
        String subject,
        String client,
        long n,
        byte[] opsJson,
        List<String> with,
        long timeMillis) {
      this(
          board,
          seq,
          hash,
          storedView < 0 ? ~storedView : storedView,
          subject,
          client,
          n,
          opsJson,
          with,
          timeMillis,
          storedView < 0);
    }

    /**
     * In every encoding a negative view marks an uncertain time, which costs other edits nothing.
     */
    public static long storedView(long view, boolean isTimeUncertain) {
      return isTimeUncertain ? ~view : view;
    }

    /** An edit without a time, or with an uncertain one, may be of any age. */
    public boolean isSurelyBefore(long millis) {
      return timeMillis != 0 && !isTimeUncertain && timeMillis < millis;
    }

    public long storedView() {
      return storedView(view, isTimeUncertain);
    }

    public EditId id() {
      return new EditId(subject, client, n);
    }

    public Edit at(long otherSeq) {
      return at(board, otherSeq);
    }

    /** Returns the same edit under another name and number. */
    public Edit at(String otherBoard, long otherSeq) {
      return new Edit(
          otherBoard, otherSeq, hash, storedView(), subject, client, n, opsJson, with, timeMillis);
    }
  }

  /** A view that was installed after edit {@code seq}. */
  record View(String board, long view, long seq, List<ServerId> members) implements Event {}

  /** This server has lost contact with the board's majority. */
  record Stalled(String board, String reason) implements Event {
    private static final String AHEAD = "the board has gone on without seq ";
    private static final String FAR_AHEAD = AHEAD + "numbers of a whole era: load it afresh";

    /** The board works, but has not reached a {@code seq} that the watcher has seen. */
    public static Stalled ahead(String board, long seq) {
      return new Stalled(board, AHEAD + seq + ", which this watch has seen: load the board afresh");
    }

    /** The board will never reach what the watcher has seen, so the watch is to end. */
    public static Stalled farAhead(String board) {
      return new Stalled(board, FAR_AHEAD);
    }

    public static boolean isFarAhead(Event event) {
      return event instanceof Stalled stalled && stalled.reason.equals(FAR_AHEAD);
    }

    /** Returns whether the event says either of those, on any server. */
    public static boolean isAhead(Event event) {
      return event instanceof Stalled stalled && stalled.reason.startsWith(AHEAD);
    }
  }

  /**
   * The watch's last event: the board was deleted, or the replica of a local watch has moved to
   * another server.
   *
   * @param isAhead the watch has instead followed an era that was set aside, and must begin afresh.
   *     Servers do not send each other that
   */
  record Ended(String board, boolean isAhead) implements Event {
    public Ended(String board) {
      this(board, false);
    }
  }

  /**
   * A replica's last event, once a read barrier has shown that the board is deleted. The watcher's
   * own server turns it into {@link Ended}.
   */
  record Deleted(String board) implements Event {}

  /** This server has regained contact with the board's majority. */
  record Live(String board) implements Event {}
}
