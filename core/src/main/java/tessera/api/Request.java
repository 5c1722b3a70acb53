package tessera.api;

import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import tessera.base.ServerId;

/** A request to the service. The gateway has already validated and authorized it. */
public sealed interface Request
    permits Request.Edit,
        Request.Read,
        Request.ReadCut,
        Request.Barrier,
        Request.History,
        Request.EraCheck,
        Request.HistoryCopy,
        Request.Retention,
        Request.CreateBoard,
        Request.FoundCluster,
        Request.Referral,
        Request.Batch,
        Request.Redo,
        Command,
        CatalogRequest,
        MultiBoardStep,
        PastRequest,
        BackupRequest {
  /**
   * One board's share of an edit.
   *
   * @param fingerprint it is computed once, by the thread that reads the client's request
   * @param seen what the client had seen of the board when it chose the versions that it names
   * @param ifSeq the {@code seq} that the board must have, or {@link #ANY_SEQ}. Only an edit of one
   *     board has one
   * @param toSeq the state that a revert goes back to, and otherwise {@link #ANY_SEQ}. Only a
   *     revert of format 14 or later has one
   */
  record Part(
      String board,
      byte[] opsJson,
      long fingerprint,
      @Nullable EraMark seen,
      long ifSeq,
      long toSeq) {
    public static final long ANY_SEQ = -1;

    public Part(String board, byte[] opsJson, long fingerprint) {
      this(board, opsJson, fingerprint, null, ANY_SEQ, ANY_SEQ);
    }

    public Part(String board, byte[] opsJson) {
      this(board, opsJson, Fingerprint.ofPart(board, opsJson));
    }

    public Part seenAt(@Nullable EraMark mark) {
      return new Part(board, opsJson, fingerprint, mark, ifSeq, toSeq);
    }

    /** The guard joins the fingerprint, since an edit with another guard is another edit. */
    public Part onlyAt(long seq) {
      long guarded = Fingerprint.ofPart(Fingerprint.scopeOf(board, seq), opsJson);
      return new Part(board, opsJson, guarded, seen, seq, toSeq);
    }

    /** A revert is known by its two numbers, so that a resend needs no past states. */
    public Part revertingTo(long seq) {
      long known = Fingerprint.ofPart(Fingerprint.scopeOf(board, ifSeq) + ">" + seq, noOps());
      return new Part(board, opsJson, known, seen, ifSeq, seq);
    }

    /** Whether it is a revert between two equal states, which takes no {@code seq}. */
    public boolean changesNothing() {
      return toSeq != ANY_SEQ && Arrays.equals(opsJson, noOps());
    }

    public static byte[] noOps() {
      return new byte[] {'[', ']'};
    }

    public @Nullable EraId era() {
      return seen == null ? null : seen.era();
    }
  }

  /**
   * An edit, identified by {@code subject}, {@code client} and {@code n}.
   *
   * @param atMillis when it was first sent; a {@link StallDetector} supplies this if the client
   *     omits it
   * @param settled the client will never resend an {@code n} up to this one; 0 if omitted
   * @param follows the {@code n} of this client's edit that the board must have judged first, or 0.
   *     It belongs to the attempt, so a resend may name another. A multi-board edit has none
   * @param retries the names under which this edit of one board was tried in vain
   * @param isStampedHere whether this server chose {@code atMillis}; the flag is not sent to peers
   * @param isUndated whether a server chose it for a client. That is sent to peers from format 13
   *     on
   * @param sentIn the latest era of the first board that the client knew when it sent this attempt
   */
  record Edit(
      String subject,
      String client,
      long n,
      long atMillis,
      long settled,
      List<Part> parts,
      long follows,
      List<EditId> retries,
      boolean isStampedHere,
      boolean isUndated,
      @Nullable EraId sentIn)
      implements Request {
    public static final int MAX_RETRIES = 16;

    public Edit(
        String subject,
        String client,
        long n,
        long atMillis,
        long settled,
        List<Part> parts,
        long follows,
        List<EditId> retries,
        boolean isStampedHere) {
      this(
          subject,
          client,
          n,
          atMillis,
          settled,
          parts,
          follows,
          retries,
          isStampedHere,
          isStampedHere,
          null);
    }

    public Edit(
        String subject,
        String client,
        long n,
        long atMillis,
        long settled,
        List<Part> parts,
        long follows,
        boolean isStampedHere) {
      this(subject, client, n, atMillis, settled, parts, follows, List.of(), isStampedHere);
    }

    public Edit(
        String subject, String client, long n, long atMillis, long settled, List<Part> parts) {
      this(subject, client, n, atMillis, settled, parts, 0, false);
    }

    public Edit retrying(List<EditId> names) {
      return new Edit(
          subject,
          client,
          n,
          atMillis,
          settled,
          parts,
          follows,
          names,
          isStampedHere,
          isUndated,
          sentIn);
    }

    /** Returns an attempt that gets this edit's outcome if it has one, and is otherwise refused. */
    public Edit asQuestion() {
      return new Edit(
          subject,
          client,
          n,
          atMillis,
          settled,
          parts,
          Long.MAX_VALUE,
          retries,
          isStampedHere,
          isUndated,
          sentIn);
    }

    public Edit undated(boolean is) {
      return new Edit(
          subject,
          client,
          n,
          atMillis,
          settled,
          parts,
          follows,
          retries,
          isStampedHere,
          is,
          sentIn);
    }

    public Edit sentIn(@Nullable EraId era) {
      return new Edit(
          subject,
          client,
          n,
          atMillis,
          settled,
          parts,
          follows,
          retries,
          isStampedHere,
          isUndated,
          era);
    }

    public Edit withParts(List<Part> other) {
      return new Edit(
          subject,
          client,
          n,
          atMillis,
          settled,
          other,
          follows,
          retries,
          isStampedHere,
          isUndated,
          sentIn);
    }

    public long ifSeq() {
      return parts.size() == 1 ? parts.get(0).ifSeq() : Part.ANY_SEQ;
    }

    public boolean namesEras() {
      for (int i = 0; i < parts.size(); i++) {
        if (parts.get(i).seen() != null) {
          return true;
        }
      }
      return false;
    }

    public Edit withoutEras() {
      return withParts(parts.stream().map(part -> part.seenAt(null)).toList());
    }

    /** Returns the {@link Fingerprint} of all parts, in whatever order they are. */
    public long fingerprint() {
      long sum = 0;
      for (int i = 0; i < parts.size(); i++) {
        sum += parts.get(i).fingerprint();
      }
      return sum;
    }

    public int opsBytes() {
      int bytes = 0;
      for (int i = 0; i < parts.size(); i++) {
        bytes += parts.get(i).opsJson().length;
      }
      return bytes;
    }
  }

  /**
   * A read. It is linearizable, unless {@code atLeast} is given: then any replica that has reached
   * that {@code seq} may serve it.
   *
   * @param era that of {@code atLeast}. It becomes an {@link EraCheck}, and is not sent to peers
   */
  record Read(String board, OptionalLong atLeast, @Nullable EraId era) implements Request {
    public Read(String board, OptionalLong atLeast) {
      this(board, atLeast, null);
    }
  }

  /**
   * Asks whether a {@code seq} that a client has seen in this era can mean another edit now. The
   * answer is {@link Answer.Invalid#OTHER_ERA} if it can, and otherwise {@link Answer.Reached}.
   */
  record EraCheck(String board, EraId era, long seq) implements Request {
    /** The {@code seq} is shared, but the later ones are another era's, and no jump shows that. */
    public static final Answer OTHER_ERA_FOLLOWS = new Answer.Reached(-1);
  }

  /**
   * A read of several boards, in which every multi-board edit is whole or absent. Each board's copy
   * is linearizable, but they are taken at different moments.
   */
  record ReadCut(List<String> boards) implements Request {}

  /** A linearizable read of nothing but the board's {@code seq}. */
  record Barrier(String board) implements Request {}

  /**
   * Up to {@code limit} applied edits, from {@code after + 1} on.
   *
   * @param era that of {@code after}, as in a {@link Read}
   */
  record History(String board, long after, int limit, @Nullable EraId era) implements Request {
    public History(String board, long after, int limit) {
      this(board, after, limit, null);
    }
  }

  /**
   * A page that one replica asks of another, which serves it even while it is leaving. An empty
   * page means that the other is still copying the history itself.
   *
   * @param isPacked from format 13 on, whether the edits should come as {@link Answer.PackedEdits}
   */
  record HistoryCopy(int era, History page, boolean isPacked) implements Request {
    public HistoryCopy(int era, History page) {
      this(era, page, false);
    }
  }

  /**
   * Asks for how many days a board's history is kept, and first sets that unless it is 0.
   *
   * @param isFirstWish whether it comes with the making of the board. That needs no admin and may
   *     be repeated, so it only compares
   * @param requireAt whether the board shall take only edits with {@code at}, or null to leave
   *     that. A request that sets it has no days
   */
  record Retention(String board, int days, boolean isFirstWish, @Nullable Boolean requireAt)
      implements Request {
    public static final int DEFAULT_DAYS = 7;
    public static final int MAX_DAYS = 36_500;

    public Retention(String board, int days) {
      this(board, days, false);
    }

    public Retention(String board, int days, boolean isFirstWish) {
      this(board, days, isFirstWish, null);
    }

    public static Retention requiringAt(String board, boolean isRequired) {
      return new Retention(board, 0, false, isRequired);
    }

    public Retention asFirstWish() {
      return new Retention(board, days, true);
    }

    public boolean isChange() {
      return days != 0 || requireAt != null;
    }
  }

  /**
   * Creates a board.
   *
   * @param affinity empty for none
   * @param servers the pinned roster, or empty
   * @param initJson has the keys of every object sorted, so that equal settings have equal bytes
   * @param retainDays how long a new board keeps its history, or 0 for the default
   */
  record CreateBoard(
      String board,
      String app,
      int replicas,
      String affinity,
      List<ServerId> servers,
      byte[] initJson,
      int retainDays)
      implements Request {
    public CreateBoard(
        String board,
        String app,
        int replicas,
        String affinity,
        List<ServerId> servers,
        byte[] initJson) {
      this(board, app, replicas, affinity, servers, initJson, 0);
    }

    public CreateBoard retaining(int days) {
      return new CreateBoard(board, app, replicas, affinity, servers, initJson, days);
    }
  }

  /**
   * Founds the cluster on its seeds, unless it is founded.
   *
   * @param lineage the part of its id that a restored cluster takes from the old one, or 0
   */
  record FoundCluster(Step step, int lineage) implements Request {
    /** A restore founds its cluster in two steps, between which no board is known to be missing. */
    public enum Step {
      INIT,
      BEGIN_RESTORE,
      END_RESTORE
    }

    public FoundCluster() {
      this(Step.INIT, 0);
    }
  }

  /**
   * Edits and barriers of the directory, which a server passes to its parent in the tree of
   * keepers. It is sent inside a {@link Referral}, and answered with an {@link Answer.Batch}.
   */
  record Batch(List<Request> requests) implements Request {}

  /** A request that a server without the whole directory forwards to a keeper, with its timeout. */
  record Referral(Request request, long timeoutMillis) implements Request {
    public boolean isQuestion() {
      return request instanceof Command.Inquiry
          || request instanceof CatalogRequest.ToKeeper
          || request instanceof BackupRequest.ListBoards;
    }

    /** Whether the keeper surveys the whole fleet, and then goes through all its boards. */
    public boolean surveysFleet() {
      return request instanceof Command.Status
          || request instanceof Command.ListBoards
          || request instanceof Command.CheckStop
          || request instanceof Command.Vouch
          || request instanceof Command.AcceptLoss;
    }
  }

  /**
   * A server of format 12 offers a board the edits of a kept copy. The offer is not read, and is
   * answered as invalid, which ends it.
   */
  record Redo() implements Request {}
}
