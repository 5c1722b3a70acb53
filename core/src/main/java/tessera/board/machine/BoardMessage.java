package tessera.board.machine;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.AnswerCodec;
import tessera.api.BackupRequest;
import tessera.api.BoardMarks;
import tessera.api.CatalogRequest;
import tessera.api.EditId;
import tessera.api.Eras;
import tessera.api.Event;
import tessera.api.EventCodec;
import tessera.api.Fingerprint;
import tessera.api.MultiBoardStep;
import tessera.api.Request;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.Formats;
import tessera.base.MalformedException;
import tessera.base.ServerId;
import tessera.base.migration.TrailingFields;
import tessera.migration.UnversionedMessages;

/**
 * What a board's replicas multicast to each other. Each message names the format in which its
 * sender wrote it, so it can be read without the board's state.
 */
public sealed interface BoardMessage {
  /** A message's first number, its head, holds its format and its kind. New kinds go last. */
  enum Kind {
    CREATE,
    EDIT,
    DECIDE,
    STEP,
    SEAL,
    IMPORT,
    FORGET,
    REBASE,
    CARRIER,
    RETAIN,
    FOLLOWING_EDIT,
    SET_TIME_BACK,
    RETRYING_EDIT,
    REDONE,
    SKIP,
    REQUIRE_AT,
    SET_MARKS,
    CONFIGURE;

    private static final Kind[] ALL = values();
    private static final int BITS = 5;

    private static Kind in(int head) {
      int ordinal = head & ((1 << BITS) - 1);
      if (ordinal >= ALL.length) {
        throw new MalformedException("unknown kind " + ordinal);
      }
      return ALL[ordinal];
    }

    private static int formatIn(int head) {
      return TrailingFields.FORMAT + (head >>> BITS);
    }

    private Encoder begin(Encoder out, int format) {
      return out.number(((long) (format - TrailingFields.FORMAT) << BITS) | ordinal());
    }
  }

  void write(Encoder out, int format);

  default byte[] toBytes(int format) {
    var out = new Encoder();
    write(out, format);
    return out.toBytes();
  }

  /** Encodes this message in the first format that names itself. */
  default byte[] toBytes() {
    return toBytes(Formats.FIRST_VERSIONED);
  }

  /**
   * Every message that can apply an edit has timestamps, which say in which format it was logged.
   */
  default Timestamps timestamps() {
    return Timestamps.NONE;
  }

  /** Returns when this was sent if it is a client's change, and otherwise 0. */
  default long changeMillis() {
    BoardMessage own = withoutCarriedSteps();
    if (own != this) {
      return own.changeMillis();
    }
    boolean isChange =
        this instanceof Edit
            || this instanceof Decide
            || (this instanceof Asked asked && asked.step() instanceof MultiBoardStep.Commit);
    return isChange ? Math.max(0, timestamps().timeMillis()) : 0;
  }

  /** Returns this message in a form that is not {@linkplain Edit tentative}. */
  default BoardMessage asFinal() {
    return this;
  }

  default boolean maySetMarks() {
    return this instanceof SetMarks || this instanceof Configure;
  }

  /** See {@link Carrier}. */
  default BoardMessage withoutCarriedSteps() {
    return this;
  }

  /** Returns the format that an encoded message names, or {@link TrailingFields#FORMAT}. */
  static int formatOf(byte[] bytes) {
    return Kind.formatIn(bytes.length > 0 && bytes[0] >= 0 ? bytes[0] : new Decoder(bytes).int31());
  }

  /** Moves to the first edit's id in an encoded message, or returns false if it has none. */
  static boolean seekId(Decoder in) {
    Kind kind = Kind.in(in.int31());
    if (kind == Kind.STEP || (kind == Kind.CARRIER && in.number() > 0)) {
      return MultiBoardStep.seekId(in);
    }
    return kind == Kind.EDIT
        || kind == Kind.FOLLOWING_EDIT
        || kind == Kind.RETRYING_EDIT
        || kind == Kind.DECIDE;
  }

  static BoardMessage read(byte[] bytes) {
    var in = new Decoder(bytes);
    int head = in.int31();
    if (Kind.formatIn(head) == TrailingFields.FORMAT) {
      return UnversionedMessages.read(Kind.in(head), in);
    }
    return Kind.in(head) == Kind.CARRIER
        ? new Carrier(in.list(Asked::read), read(in.int31(), in))
        : read(head, in);
  }

  private static BoardMessage read(int head, Decoder in) {
    return switch (Kind.in(head)) {
      case CARRIER -> throw new MalformedException("a carrier within a carrier");
      case CREATE ->
          new Create(
              in.string(),
              in.string(),
              in.bytes(),
              in.number(),
              Kind.formatIn(head) >= Formats.ERA_IDS ? in.fixed64() : 0);
      case SEAL -> new Seal();
      case FORGET -> new Forget(Timestamps.read(in));
      case REBASE -> new Rebase();
      case RETAIN -> new Retain(in.int31());
      case REQUIRE_AT -> new RequireAt(in.flag());
      case SET_MARKS -> new SetMarks(BoardMarks.read(in));
      case CONFIGURE -> new Configure(CatalogRequest.Configure.readFields(in), in.number());
      case SET_TIME_BACK -> new SetTimeBack(in.number(), in.number());
      case REDONE -> Redone.read(in);
      case SKIP -> new Skip(in.number(), in.number());
      case IMPORT -> Imported.read(in);
      case EDIT, FOLLOWING_EDIT, RETRYING_EDIT -> Edit.read(Kind.in(head), in);
      case DECIDE -> Decide.read(in);
      case STEP -> Asked.read(in);
    };
  }

  /**
   * Creates the board. Only the first such message to be delivered has any effect.
   *
   * @param firstSeq the {@code seq} of its first state
   * @param eraRandom tells this board from another cluster's of its name. It is 0 before format 13
   */
  record Create(String name, String app, byte[] initJson, long firstSeq, long eraRandom)
      implements BoardMessage {
    public Create(String name, String app, byte[] initJson) {
      this(name, app, initJson, 0, 0);
    }

    @Override
    public void write(Encoder out, int format) {
      Kind.CREATE.begin(out, format).string(name).string(app).bytes(initJson).number(firstSeq);
      if (format >= Formats.ERA_IDS) {
        out.fixed64(eraRandom);
      }
    }
  }

  /**
   * Begins the board's deletion. After this the board accepts no new work, and finishes what is in
   * progress.
   */
  record Seal() implements BoardMessage {
    @Override
    public void write(Encoder out, int format) {
      Kind.SEAL.begin(out, format);
    }
  }

  /** Drops the outcomes that are old enough, on a board whose edits have not done so. */
  record Forget(Timestamps timestamps) implements BoardMessage {
    @Override
    public void write(Encoder out, int format) {
      timestamps.write(Kind.FORGET.begin(out, format));
    }
  }

  /** Sets for how many days the board's history is kept. */
  record Retain(int days) implements BoardMessage {
    @Override
    public void write(Encoder out, int format) {
      Kind.RETAIN.begin(out, format).number(days);
    }
  }

  /** Sets the labels and the deletion mark, unless another change has come first. */
  record SetMarks(BoardMarks next) implements BoardMessage {
    @Override
    public void write(Encoder out, int format) {
      next.write(Kind.SET_MARKS.begin(out, format));
    }
  }

  /**
   * A client's change of the labels, the deletion mark or the retention, from format 14 on.
   *
   * @param changeMillis is 0 for a step of a restore
   */
  record Configure(CatalogRequest.Configure request, long changeMillis) implements BoardMessage {
    @Override
    public void write(Encoder out, int format) {
      request.writeFields(Kind.CONFIGURE.begin(out, format));
      out.number(changeMillis);
    }
  }

  /** Sets whether the board takes only edits that have {@code at}. */
  record RequireAt(boolean isRequired) implements BoardMessage {
    @Override
    public void write(Encoder out, int format) {
      Kind.REQUIRE_AT.begin(out, format).flag(isRequired);
    }
  }

  /**
   * Corrects a time that wrong clocks gave the board. It has no effect unless the board still has
   * that very time, so a delayed message does no harm.
   */
  record SetTimeBack(long fromMillis, long toMillis) implements BoardMessage {
    @Override
    public void write(Encoder out, int format) {
      Kind.SET_TIME_BACK.begin(out, format).number(fromMillis).number(toMillis);
    }
  }

  /** Gives a user's app a new base without an edit, if that takes less memory. */
  record Rebase() implements BoardMessage {
    @Override
    public void write(Encoder out, int format) {
      Kind.REBASE.begin(out, format);
    }
  }

  /**
   * One attempt at an edit of this board alone.
   *
   * @param isTentative whether the message has no effect, and is answered with {@link
   *     Answer.Verdict#WAIT}, if a hold that may be stale could be why it is held. Logs of disk
   *     format 7 and earlier lack this flag
   * @param mayNotGrow whether the edit is refused, and has no effect, if it makes the JSON of a
   *     user's app longer. Logs of disk format 7 and earlier lack this flag
   * @param fingerprint that of the whole edit. Logs of disk format 10 and earlier lack it
   * @param follows as in {@link tessera.api.Request.Edit}. It is written only if it is not 0
   * @param retries as in {@link tessera.api.Request.Edit}
   * @param isUndated as in {@link tessera.api.Request.Edit}. It shares a number with {@code
   *     isTentative}, and is never set before format 13
   * @param ifSeq as in {@link Request.Part}. A flag in that number says whether it follows
   * @param effect it shares that number too, and is {@link Edit.Effect#APPLY} before format 14
   */
  record Edit(
      EditId id,
      long atMillis,
      long settled,
      Timestamps timestamps,
      byte[] opsJson,
      boolean isTentative,
      boolean mayNotGrow,
      long fingerprint,
      long follows,
      List<EditId> retries,
      boolean isUndated,
      long ifSeq,
      Edit.Effect effect)
      implements BoardMessage {
    /** What the attempt does, unless the edit has an outcome already. */
    public enum Effect {
      APPLY,
      /** It is a revert between equal states. Its guard is judged, but it takes no {@code seq}. */
      CONFIRM,
      /** It names a version of another era. */
      REJECT
    }

    private static final int EFFECT_SHIFT = 3;
    private static final int TENTATIVE = 1;
    private static final int UNDATED = 2;
    private static final int GUARDED = 4;

    public Edit(
        EditId id,
        long atMillis,
        long settled,
        Timestamps timestamps,
        byte[] opsJson,
        boolean isTentative,
        boolean mayNotGrow,
        long fingerprint,
        long follows) {
      this(
          id,
          atMillis,
          settled,
          timestamps,
          opsJson,
          isTentative,
          mayNotGrow,
          fingerprint,
          follows,
          List.of(),
          false,
          Request.Part.ANY_SEQ,
          Effect.APPLY);
    }

    public Edit(EditId id, long atMillis, long settled, Timestamps timestamps, byte[] opsJson) {
      this(id, atMillis, settled, timestamps, opsJson, false, false, Fingerprint.NONE, 0);
    }

    /** Reads the fields that a {@link Decide} begins with too. */
    public static Edit readStart(Decoder in) {
      return new Edit(EditId.read(in), in.number(), in.number(), Timestamps.read(in), in.bytes());
    }

    private static Edit read(Kind kind, Decoder in) {
      long flags;
      return new Edit(
          EditId.read(in),
          in.number(),
          in.number(),
          Timestamps.read(in),
          in.bytes(),
          ((flags = in.number()) & TENTATIVE) != 0,
          in.flag(),
          in.fixed64(),
          kind == Kind.EDIT ? 0 : in.number(),
          kind == Kind.RETRYING_EDIT ? in.list(EditId::read) : List.of(),
          (flags & UNDATED) != 0,
          (flags & GUARDED) != 0 ? in.number() : Request.Part.ANY_SEQ,
          effectIn(flags));
    }

    private static Effect effectIn(long flags) {
      long ordinal = flags >>> EFFECT_SHIFT;
      if (ordinal > Effect.REJECT.ordinal()) {
        throw new MalformedException("an edit has unknown flags");
      }
      return ordinal == 0 ? Effect.APPLY : Effect.values()[(int) ordinal];
    }

    private long flags() {
      return (isTentative ? TENTATIVE : 0)
          | (isUndated ? UNDATED : 0)
          | (ifSeq != Request.Part.ANY_SEQ ? GUARDED : 0)
          | ((long) effect.ordinal() << EFFECT_SHIFT);
    }

    private Edit withFlags(long flags, long ofEdit) {
      return new Edit(
          id,
          atMillis,
          settled,
          timestamps,
          opsJson,
          (flags & TENTATIVE) != 0,
          mayNotGrow,
          ofEdit,
          follows,
          retries,
          (flags & UNDATED) != 0,
          ifSeq,
          effect);
    }

    public Edit with(boolean tentative, boolean withoutGrowth, long ofEdit) {
      return new Edit(
          id,
          atMillis,
          settled,
          timestamps,
          opsJson,
          tentative,
          withoutGrowth,
          ofEdit,
          follows,
          retries,
          isUndated,
          ifSeq,
          effect);
    }

    /** Returns the attempt with these operations and their fingerprint. */
    Edit withOps(byte[] ops, long ofOps) {
      return new Edit(
          id,
          atMillis,
          settled,
          timestamps,
          ops,
          isTentative,
          mayNotGrow,
          ofOps,
          follows,
          retries,
          isUndated,
          ifSeq,
          effect);
    }

    Edit named(EditId name) {
      return new Edit(
          name,
          atMillis,
          settled,
          timestamps,
          opsJson,
          isTentative,
          mayNotGrow,
          fingerprint,
          0,
          List.of(),
          false,
          ifSeq,
          effect);
    }

    /** An app need not take an empty list of operations, so none is shown one. */
    public boolean hasOps() {
      return effect == Effect.APPLY;
    }

    public Edit toBeRejected() {
      return new Edit(
          id,
          atMillis,
          settled,
          timestamps,
          opsJson,
          isTentative,
          mayNotGrow,
          fingerprint,
          follows,
          retries,
          isUndated,
          ifSeq,
          Effect.REJECT);
    }

    public Edit withoutGrowth() {
      return with(isTentative, true, fingerprint);
    }

    @Override
    public Edit asFinal() {
      return with(false, mayNotGrow, fingerprint);
    }

    @Override
    public void write(Encoder out, int format) {
      Kind kind =
          !retries.isEmpty() ? Kind.RETRYING_EDIT : follows == 0 ? Kind.EDIT : Kind.FOLLOWING_EDIT;
      writeStart(kind.begin(out, format)).number(flags()).flag(mayNotGrow).fixed64(fingerprint);
      if (kind != Kind.EDIT) {
        out.number(follows);
      }
      if (kind == Kind.RETRYING_EDIT) {
        out.list(retries, EditId::write);
      }
      if (ifSeq != Request.Part.ANY_SEQ) {
        out.number(ifSeq);
      }
    }

    private Encoder writeStart(Encoder out) {
      id.write(out);
      timestamps.write(out.number(atMillis).number(settled));
      return out.bytes(opsJson);
    }
  }

  /**
   * One attempt at a multi-board edit that this board decides, sent once the other boards have been
   * asked to vote.
   *
   * @param own the edit, with this board's part
   * @param objection the no vote with the highest priority, or null if every other board voted yes
   * @param beganAtSeq this board's {@code seq} before the votes were asked for, or {@link
   *     #UNKNOWN_BEGINNING}
   * @param eras those in which the boards voted. Logs of disk format 10 and earlier lack them
   */
  record Decide(
      Edit own,
      List<Vote> votes,
      Answer.@Nullable Rejected objection,
      long beganAtSeq,
      @Nullable Eras eras)
      implements BoardMessage {
    /** Marks a message of disk format 7 or earlier, whose commit needs no ratification. */
    public static final long UNKNOWN_BEGINNING = -1;

    private static Decide read(Decoder in) {
      Edit own = Edit.readStart(in);
      List<Vote> votes = in.list(Vote::read);
      Answer.Rejected objection = readObjection(in);
      long flags = in.number();
      long beganAtSeq = in.number();
      Eras eras = in.flag() ? Eras.read(in) : null;
      return new Decide(own.withFlags(flags, in.fixed64()), votes, objection, beganAtSeq, eras);
    }

    public static Answer.@Nullable Rejected readObjection(Decoder in) {
      return in.flag() && AnswerCodec.read(in) instanceof Answer.Rejected no ? no : null;
    }

    boolean lacksBeginning() {
      return beganAtSeq == UNKNOWN_BEGINNING;
    }

    @Override
    public Timestamps timestamps() {
      return own.timestamps();
    }

    @Override
    public Decide asFinal() {
      return new Decide(own.asFinal(), votes, objection, beganAtSeq, eras);
    }

    @Override
    public void write(Encoder out, int format) {
      own.writeStart(Kind.DECIDE.begin(out, format))
          .list(votes, Vote::write)
          .flag(objection != null);
      if (objection != null) {
        AnswerCodec.write(objection, out);
      }
      out.number(own.flags()).number(beganAtSeq).flag(eras != null);
      if (eras != null) {
        eras.write(out);
      }
      out.fixed64(own.fingerprint());
    }
  }

  /**
   * Another board's step, which takes effect in this board's order.
   *
   * @param timestamps those of a commit or a release. By the latter, a board that only ever votes
   *     forgets its parts
   */
  record Asked(MultiBoardStep step, Timestamps timestamps) implements BoardMessage {
    public Asked(MultiBoardStep step) {
      this(step, Timestamps.NONE);
    }

    private static Asked read(Decoder in) {
      return new Asked(MultiBoardStep.read(in), in.flag() ? Timestamps.read(in) : Timestamps.NONE);
    }

    private void writeFields(Encoder out) {
      step.write(out);
      boolean hasTimestamps = !timestamps.equals(Timestamps.NONE);
      out.flag(hasTimestamps);
      if (hasTimestamps) {
        timestamps.write(out);
      }
    }

    @Override
    public void write(Encoder out, int format) {
      writeFields(Kind.STEP.begin(out, format));
    }
  }

  /**
   * A message that shares its log entry with steps for which nobody is waiting. They take effect
   * first, and the answer is that of the message.
   */
  record Carrier(List<Asked> steps, BoardMessage message) implements BoardMessage {
    @Override
    public Timestamps timestamps() {
      return message.timestamps();
    }

    @Override
    public BoardMessage withoutCarriedSteps() {
      return message;
    }

    @Override
    public void write(Encoder out, int format) {
      message.write(Kind.CARRIER.begin(out, format).list(steps, Asked::writeFields), format);
    }
  }

  /**
   * Edits that an accepted loss has taken off the board. Only servers of format 12 log this. The
   * message has no effect unless the board still has this {@code seq}, and its {@link DedupTable}
   * this tick.
   *
   * @param growthBytes the most heap that the edits can add
   * @param edits their versions are translated
   * @param nextMove the part of a move that follows them, which is only noted
   * @param atMillis the {@code at} for the attempts at that move
   * @param leavesHalves whether an operator is being shown a half move. This counts at any {@code
   *     seq}
   */
  record Redone(
      long seq,
      long tick,
      Timestamps timestamps,
      long growthBytes,
      List<Event.Edit> edits,
      Event.@Nullable Edit nextMove,
      long atMillis,
      boolean leavesHalves,
      List<Testimony> testimonies)
      implements BoardMessage {
    private static Redone read(Decoder in) {
      return new Redone(
          in.number(),
          in.number(),
          Timestamps.read(in),
          in.number(),
          in.list(EventCodec::readEdit),
          in.flag() ? EventCodec.readEdit(in) : null,
          in.number(),
          in.flag(),
          in.list(Testimony::read));
    }

    @Override
    public void write(Encoder out, int format) {
      timestamps.write(Kind.REDONE.begin(out, format).number(seq).number(tick));
      out.number(growthBytes).list(edits, EventCodec::writeEdit).flag(nextMove != null);
      if (nextMove != null) {
        EventCodec.writeEdit(nextMove, out);
      }
      out.number(atMillis).flag(leavesHalves).list(testimonies, Testimony::write);
    }
  }

  /** Digests of the last edits in a server's kept copy. They have no effect. */
  record Testimony(ServerId server, List<Long> marks) {
    static Testimony read(Decoder in) {
      return new Testimony(ServerId.read(in), in.list(Decoder::fixed64));
    }

    void write(Encoder out) {
      server.write(out);
      out.list(marks, (mark, to) -> to.fixed64(mark));
    }
  }

  /**
   * Makes {@code seq} jump without a loss. Only servers of format 12 log this. It has no effect
   * unless the board is still where its sender saw it, so all edits before the jump were safe.
   */
  record Skip(long fromSeq, long toSeq) implements BoardMessage {
    @Override
    public void write(Encoder out, int format) {
      Kind.SKIP.begin(out, format).number(fromSeq).number(toSeq);
    }
  }

  /** A step of the restore that this board comes from. */
  record Imported(BackupRequest.Import request, long wallMillis) implements BoardMessage {
    /** Makes a step that does not say when it was sent, as before disk format 13. */
    public Imported(BackupRequest.Import request) {
      this(request, 0);
    }

    public static Imported read(Decoder in) {
      if (BackupRequest.read(in) instanceof BackupRequest.Import request) {
        return new Imported(request, in.remaining() > 0 ? in.number() : 0);
      }
      throw new MalformedException("not a step of a restore");
    }

    @Override
    public void write(Encoder out, int format) {
      request.write(Kind.IMPORT.begin(out, format));
      if (wallMillis != 0 && format >= Formats.DATED_RESTORES) {
        out.number(wallMillis);
      }
    }
  }
}
