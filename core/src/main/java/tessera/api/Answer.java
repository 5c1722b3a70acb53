package tessera.api;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tessera.app.Rejection;
import tessera.app.StateHash;
import tessera.base.ServerId;

/** The result of a {@link Request}. */
public sealed interface Answer
    permits Answer.Confirmed,
        Answer.Rejected,
        Answer.Refused,
        Answer.Unknown,
        Answer.Invalid,
        Answer.Found,
        Answer.Cut,
        Answer.Voted,
        Answer.Verdict,
        Answer.Reached,
        Answer.Edits,
        Answer.Past,
        Answer.Created,
        Answer.Watching,
        Answer.Marked,
        Answer.Listing,
        Answer.Batch,
        Answer.Lacking,
        Answer.PackedEdits,
        CatalogAnswer,
        Report {
  /** Returns this answer as the API shows it. */
  default Answer forClients() {
    return this;
  }

  /** An answer that only servers give each other. A client must never take one for a success. */
  private static Answer notForClients() {
    return new Unknown("the servers did not reach an outcome");
  }

  /**
   * A final outcome: the edit is durable, and was applied at these sequence numbers.
   *
   * @param appliedAs the earlier try that was applied, if it was not this one
   */
  record Confirmed(Map<String, Long> seqs, @Nullable EditId appliedAs) implements Answer {
    public Confirmed(Map<String, Long> seqs) {
      this(seqs, null);
    }
  }

  /**
   * A final outcome: no board applied the edit. The reason held on {@code board} at {@code seq}.
   */
  record Rejected(String board, long seq, String reason, String message) implements Answer {
    /** The reason when one of an edit's boards did not answer in time, or is in doubt. */
    public static final String ABORTED = "aborted";

    /** Returns whether the reason is transient, so that the edit may succeed under a new id. */
    public boolean isWorthRetrying() {
      return reason.equals(Rejection.HELD) || reason.equals(ABORTED);
    }
  }

  /** This attempt had no effect, and never will. */
  record Refused(Refused.Reason reason, String message, int retryAfterMillis) implements Answer {
    /** Stands for {@link Invalid#BEFORE_LOSS}, since no time of the client's can have expired. */
    public static final Refused UNDATED_AFTER_LOSS =
        new Refused(
            Refused.Reason.CATCHING_UP,
            "the board has had a loss within six minutes, and an edit without 'at' may be a copy of one"
                + " whose outcome it took; if you have had no outcome, send it with the present time as 'at'",
            1_000);

    /** Clients see these in lower case. */
    public enum Reason {
      NO_MAJORITY,
      OVERLOADED,
      CATCHING_UP,
      IN_DOUBT,
      /** The board's own order had no place for the edit, so every replica would say the same. */
      OUT_OF_ORDER
    }
  }

  /** The answers to the requests of a {@link Request.Batch}, in their order. */
  record Batch(List<Answer> answers) implements Answer {
    @Override
    public Answer forClients() {
      return notForClients();
    }
  }

  /** The request may or may not take effect. */
  record Unknown(String message) implements Answer {}

  /**
   * This attempt had no effect, and the same request would fail again.
   *
   * @param comeback how the board that it is about may return
   */
  record Invalid(Invalid.Reason reason, String message, Comeback comeback) implements Answer {
    public Invalid(Invalid.Reason reason, String message) {
      this(reason, message, Comeback.NONE);
    }

    /** The board would have judged the edit but for a loss, so it may be sent with a new time. */
    public static final Invalid BEFORE_LOSS =
        new Invalid(
            Reason.EXPIRED,
            "the board has lost edits since 'at', and this one's outcome may be among them;"
                + " if you have had no outcome, send it again with the same n and the present time as 'at'");

    private static final String PRESENT_ERA = ", and as 'sentIn' the era ";

    /** The same for an attempt that has said in which era it was sent. */
    public static Invalid beforeEra(EraId present) {
      return new Invalid(Reason.EXPIRED, BEFORE_LOSS.message + PRESENT_ERA + present);
    }

    public boolean isBeforeLoss() {
      return message.startsWith(BEFORE_LOSS.message);
    }

    /** Returns the text of the era that was given to {@link #beforeEra}, if any. */
    public @Nullable String presentEra() {
      String start = BEFORE_LOSS.message + PRESENT_ERA;
      return message.startsWith(start) ? message.substring(start.length()) : null;
    }

    /** The answer for a board that is deleted, and not yet purged. */
    public static Invalid deleted(String board) {
      return Comeback.UNDELETION.answer(Reason.NO_SUCH_BOARD, "board " + board);
    }

    /** The answer to a request that would make that board again. */
    public static Invalid existsDeleted(String board) {
      return Comeback.UNDELETION.answer(Reason.CONFLICT, "board " + board);
    }

    /** Whether this is one of those two answers. */
    public boolean isAboutDeletedBoard() {
      return comeback == Comeback.UNDELETION;
    }

    /** A client takes "no such board" for final, so a board that may return is refused instead. */
    @Override
    public Answer forClients() {
      return comeback == Comeback.LOST_SERVER
          ? new Refused(Refused.Reason.NO_MAJORITY, message + "; an admin can delete it", 1_000)
          : this;
    }

    /** Clients see these in lower case. */
    public enum Reason {
      MALFORMED,
      UNAUTHORIZED,
      FORBIDDEN,
      NO_SUCH_BOARD,
      TOO_LARGE,
      EXPIRED,
      SETTLED,
      /** The board exists with other settings. */
      CONFLICT,
      /** That part of the history is no longer kept. */
      GONE,
      /** A local watch was asked of a server that is not on the roster. */
      NOT_A_REPLICA,

      /** A user's app threw when it was asked for the state. */
      APP_FAILED,
      NO_SUCH_SERVER,
      /**
       * A command does not fit the fleet as it stands; the message says what would have to change.
       */
      NOT_POSSIBLE,
      /** The board is a kept copy. */
      READ_ONLY,
      /** A different edit has this {@code client} and {@code n}. */
      REUSED,
      /** Only a gateway gives this, so it never passes between servers. */
      UNKNOWN_FIELD,
      /** The policy file revokes the token. Only a gateway gives this. */
      REVOKED,
      /** The policy file forbids another board, or so long a retention. */
      OVER_QUOTA,
      /** Only the server of the feed's consumer gives this. */
      BAD_CURSOR
    }

    private static final String JUMPED = "seq jumped from ";

    /** The answer to a {@link Request.EraCheck} that fails. */
    public static final Invalid OTHER_ERA =
        new Invalid(
            Reason.GONE,
            "that seq is from an era which the board has left through a loss or a restore;"
                + " read the board instead");

    /** The TypeScript client reads the number in this message, to find the earlier edits. */
    public static Invalid inGap(long keptSeq) {
      return new Invalid(
          Reason.GONE, JUMPED + keptSeq + " after a loss or a restore; read the board instead");
    }

    /** An empty page would make a wrong cursor look like a quiet board. */
    public static Invalid aheadOf(long seq) {
      return new Invalid(
          Reason.NOT_POSSIBLE, "\"after\" is ahead of the board, which is at seq " + seq);
    }

    /** Whether this replica has discarded history that another may still keep. */
    public boolean isGoneHere() {
      return reason == Reason.GONE && !message.startsWith(JUMPED) && !equals(OTHER_ERA);
    }
  }

  /** The answer to a read. */
  record Found(Event.Snapshot snapshot) implements Answer {}

  /** A consistent cut of several boards, in the order requested. */
  record Cut(List<Event.Snapshot> boards) implements Answer {}

  /**
   * A board's yes vote on a {@link MultiBoardStep.Ask} or a {@link MultiBoardStep.Fence}.
   *
   * @param era the {@linkplain Eras tag} of the era that made the hold
   */
  record Voted(long timestamp, long era) implements Answer {
    public Voted(long timestamp) {
      this(timestamp, 0);
    }

    @Override
    public Answer forClients() {
      return notForClients();
    }
  }

  /**
   * What a decider tells a voter: to commit at a timestamp, or one of the two constants.
   *
   * @param eras as in {@link MultiBoardStep.Commit}
   */
  record Verdict(long timestamp, @Nullable Eras eras) implements Answer {
    public static final Verdict RELEASE = new Verdict(0, null);
    public static final Verdict WAIT = new Verdict(-1, null);

    @Override
    public Answer forClients() {
      return notForClients();
    }
  }

  /** The answer to a barrier: no edit beyond {@code seq} was confirmed before the request. */
  record Reached(long seq) implements Answer {}

  /**
   * Edits from a board's history. They are consecutive, unless they were filtered.
   *
   * @param bases the stored states before some of them, by {@code seq}. Clients get none
   * @param next the {@code after} of the next page, or {@link #END}
   */
  record Edits(List<Event.Edit> events, Map<Long, byte[]> bases, long next) implements Answer {
    /** No edit follows, or the format cannot say. */
    public static final long END = -1;

    public Edits(List<Event.Edit> events) {
      this(events, Map.of(), END);
    }
  }

  /**
   * A board's state at some {@code seq}.
   *
   * @param app the name with its version
   * @param timeMillis that of the edit which led to it, or 0 if none is known
   * @param sha256 as in an {@link Event.Snapshot}
   */
  record Past(
      String board,
      String app,
      long seq,
      StateHash hash,
      long timeMillis,
      byte[] stateJson,
      @Nullable String sha256)
      implements Answer {
    public Past(
        String board, String app, long seq, StateHash hash, long timeMillis, byte[] stateJson) {
      this(board, app, seq, hash, timeMillis, stateJson, null);
    }

    public Past withSha256() {
      return new Past(board, app, seq, hash, timeMillis, stateJson, StateDigest.of(stateJson));
    }
  }

  /**
   * Consecutive edits as the archive stores them, with their bases, for a {@link
   * Request.HistoryCopy}.
   *
   * @param lineage a number that every accepted loss changes, as it changes the edits' places
   */
  @SuppressWarnings("ArrayRecordComponent")
  record PackedEdits(long lineage, int count, byte[] parcel) implements Answer {
    @Override
    public Answer forClients() {
      return notForClients();
    }
  }

  /**
   * The replica lacks the edits from the first that a {@link Request.HistoryCopy} asks for, up to
   * this ordinal at least.
   */
  record Lacking(long lastOrdinal, Why why) implements Answer {
    public enum Why {
      /** The board should have them. */
      MISSING,
      /** The replica has a record that no peer has confirmed, and takes it if none has a better. */
      UNCONFIRMED,
      /** Its history has begun after them, as after a restore without them. */
      GONE,
      /** They have outlived their retention, so that no member need keep them. */
      EXPIRED
    }

    @Override
    public Answer forClients() {
      return notForClients();
    }
  }

  /**
   * The board or cluster exists and accepts edits. It is {@code fresh} if this request created it.
   */
  record Created(boolean fresh) implements Answer {}

  /** The watch has begun. */
  record Watching() implements Answer {}

  /**
   * A board's {@code seq} and hash as of a linearizable read, with bounds on the edits that it has
   * decided so far.
   */
  record Marked(long seq, StateHash hash, DedupWatermarks judged) implements Answer {}

  /**
   * One page of the directory's boards, sorted by name.
   *
   * @param servers the servers that may hold boards
   * @param apps the apps that every server has
   * @param cluster the cluster's id
   * @param isRestoring whether a restore is under way, so that more boards may be to come
   * @param retired the names of deleted boards, if those were asked for
   */
  record Listing(
      List<Listing.Entry> boards,
      List<ServerId> servers,
      List<String> apps,
      long cluster,
      boolean isRestoring,
      List<String> retired)
      implements Answer {
    public Listing(
        List<Entry> boards,
        List<ServerId> servers,
        List<String> apps,
        long cluster,
        boolean isRestoring) {
      this(boards, servers, apps, cluster, isRestoring, List.of());
    }

    /** One board. The roster lets the caller contact its replicas directly. */
    public record Entry(BoardSpec spec, List<ServerId> roster) {}
  }
}
