package tessera.board.machine;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.AnswerCodec;
import tessera.api.BackupRequest;
import tessera.api.EditId;
import tessera.api.Eras;
import tessera.api.Fingerprint;
import tessera.api.MultiBoardStep;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.MalformedException;

/** What a board's replicas multicast to each other. */
public sealed interface BoardMessage {
  /** The first field of every message. New kinds go last. */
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
    RETAIN;

    private static final Kind[] ALL = values();
  }

  byte[] toBytes();

  /**
   * Every message that can apply an edit has timestamps, which say in which format it was logged.
   */
  default Timestamps timestamps() {
    return Timestamps.NONE;
  }

  /** Returns this message in a form that is not {@linkplain Edit tentative}. */
  default BoardMessage asFinal() {
    return this;
  }

  /** See {@link Carrier}. */
  default BoardMessage withoutCarriedSteps() {
    return this;
  }

  static BoardMessage read(byte[] bytes) {
    var in = new Decoder(bytes);
    Kind kind = in.choice(Kind.ALL);
    return kind == Kind.CARRIER
        ? new Carrier(in.list(Carrier::readStep), read(in.choice(Kind.ALL), in))
        : read(kind, in);
  }

  private static BoardMessage read(Kind kind, Decoder in) {
    return switch (kind) {
      case CARRIER -> throw new MalformedException("a carrier within a carrier");
      case CREATE ->
          new Create(in.string(), in.string(), in.bytes(), in.remaining() > 0 ? in.number() : 0);
      case SEAL -> new Seal();
      case FORGET -> new Forget(Timestamps.read(in));
      case REBASE -> new Rebase();
      case RETAIN -> new Retain(in.int31());
      case IMPORT -> Imported.read(in);
      case EDIT -> Edit.read(in, /* hasEnding= */ true);
      case DECIDE -> Decide.read(in);
      case STEP ->
          new Asked(
              MultiBoardStep.read(in), in.remaining() > 0 ? Timestamps.read(in) : Timestamps.NONE);
    };
  }

  /**
   * Creates the board. Only the first such message to be delivered has any effect.
   *
   * @param firstSeq the {@code seq} of its first state. It is written only if it is not 0
   */
  record Create(String name, String app, byte[] initJson, long firstSeq) implements BoardMessage {
    public Create(String name, String app, byte[] initJson) {
      this(name, app, initJson, 0);
    }

    @Override
    public byte[] toBytes() {
      Encoder out = new Encoder().choice(Kind.CREATE).string(name).string(app).bytes(initJson);
      return (firstSeq == 0 ? out : out.number(firstSeq)).toBytes();
    }
  }

  /**
   * Begins the board's deletion. After this the board accepts no new work, and finishes what is in
   * progress.
   */
  record Seal() implements BoardMessage {
    @Override
    public byte[] toBytes() {
      return new Encoder().choice(Kind.SEAL).toBytes();
    }
  }

  /** Drops the outcomes that are old enough, on a board whose edits have not done so. */
  record Forget(Timestamps timestamps) implements BoardMessage {
    @Override
    public byte[] toBytes() {
      var out = new Encoder().choice(Kind.FORGET);
      timestamps.write(out);
      return out.toBytes();
    }
  }

  /** Sets for how many days the board's history is kept. */
  record Retain(int days) implements BoardMessage {
    @Override
    public byte[] toBytes() {
      return new Encoder().choice(Kind.RETAIN).number(days).toBytes();
    }
  }

  /** Gives a user's app a new base without an edit, if that takes less memory. */
  record Rebase() implements BoardMessage {
    @Override
    public byte[] toBytes() {
      return new Encoder().choice(Kind.REBASE).toBytes();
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
   */
  record Edit(
      EditId id,
      long atMillis,
      long settled,
      Timestamps timestamps,
      byte[] opsJson,
      boolean isTentative,
      boolean mayNotGrow,
      long fingerprint)
      implements BoardMessage {
    public Edit(EditId id, long atMillis, long settled, Timestamps timestamps, byte[] opsJson) {
      this(id, atMillis, settled, timestamps, opsJson, false, false, Fingerprint.NONE);
    }

    static Edit read(Decoder in, boolean hasEnding) {
      return new Edit(
          EditId.read(in),
          in.number(),
          in.number(),
          Timestamps.read(in),
          in.bytes(),
          hasEnding && readFlag(in),
          hasEnding && readFlag(in),
          hasEnding ? readFingerprint(in) : Fingerprint.NONE);
    }

    private static boolean readFlag(Decoder in) {
      return in.remaining() > 0 && in.flag();
    }

    private static long readFingerprint(Decoder in) {
      return in.remaining() > 0 ? in.fixed64() : Fingerprint.NONE;
    }

    private Edit with(boolean tentative, boolean withoutGrowth, long ofEdit) {
      return new Edit(id, atMillis, settled, timestamps, opsJson, tentative, withoutGrowth, ofEdit);
    }

    public Edit withoutGrowth() {
      return with(isTentative, true, fingerprint);
    }

    @Override
    public Edit asFinal() {
      return with(false, mayNotGrow, fingerprint);
    }

    @Override
    public byte[] toBytes() {
      Encoder out = writeAs(Kind.EDIT);
      if (fingerprint != Fingerprint.NONE) {
        return out.flag(isTentative).flag(mayNotGrow).fixed64(fingerprint).toBytes();
      }
      return mayNotGrow ? out.flag(isTentative).flag(true).toBytes() : endWithFlag(out);
    }

    private byte[] endWithFlag(Encoder out) {
      return (isTentative ? out.flag(true) : out).toBytes();
    }

    private Encoder writeAs(Kind kind) {
      var out = new Encoder(opsJson.length + 128).choice(kind);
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
   *     #OF_FORMAT_7}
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
    static final long OF_FORMAT_7 = -1;

    static Decide read(Decoder in) {
      Edit own = Edit.read(in, /* hasEnding= */ false);
      List<Vote> votes = in.list(Vote::read);
      Answer.Rejected objection =
          in.flag() && AnswerCodec.read(in) instanceof Answer.Rejected no ? no : null;
      boolean isTentative = Edit.readFlag(in);
      long beganAtSeq = in.remaining() > 0 ? in.number() : OF_FORMAT_7;
      Eras eras = in.remaining() > 0 ? Eras.read(in) : null;
      return new Decide(
          own.with(isTentative, false, Edit.readFingerprint(in)),
          votes,
          objection,
          beganAtSeq,
          eras);
    }

    boolean isOfFormat7() {
      return beganAtSeq == OF_FORMAT_7;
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
    public byte[] toBytes() {
      Encoder out = own.writeAs(Kind.DECIDE).list(votes, Vote::write).flag(objection != null);
      if (objection != null) {
        AnswerCodec.write(objection, out);
      }
      if (isOfFormat7()) {
        return own.endWithFlag(out);
      }
      out.flag(own.isTentative()).number(beganAtSeq);
      if (eras != null) {
        eras.write(out);
        out.fixed64(own.fingerprint());
      }
      return out.toBytes();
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

    @Override
    public byte[] toBytes() {
      var out = new Encoder().choice(Kind.STEP);
      step.write(out);
      if (!timestamps.equals(Timestamps.NONE)) {
        timestamps.write(out);
      }
      return out.toBytes();
    }
  }

  /**
   * A message that shares its log entry with steps for which nobody is waiting. They take effect
   * first, and the answer is that of the message.
   */
  record Carrier(List<Asked> steps, BoardMessage message) implements BoardMessage {
    private static Asked readStep(Decoder in) {
      return new Asked(MultiBoardStep.read(in), Timestamps.read(in));
    }

    private static void writeStep(Asked asked, Encoder out) {
      asked.step().write(out);
      asked.timestamps().write(out);
    }

    @Override
    public Timestamps timestamps() {
      return message.timestamps();
    }

    @Override
    public BoardMessage withoutCarriedSteps() {
      return message;
    }

    @Override
    public byte[] toBytes() {
      byte[] own = message.toBytes();
      var out = new Encoder(own.length + 160 * steps.size()).choice(Kind.CARRIER);
      return out.list(steps, Carrier::writeStep).raw(own, 0, own.length).toBytes();
    }
  }

  /** A step of the restore that this board comes from. */
  record Imported(BackupRequest.Import request) implements BoardMessage {
    static Imported read(Decoder in) {
      if (BackupRequest.read(in) instanceof BackupRequest.Import request) {
        return new Imported(request);
      }
      throw new MalformedException("not a step of a restore");
    }

    @Override
    public byte[] toBytes() {
      var out = new Encoder().choice(Kind.IMPORT);
      request.write(out);
      return out.toBytes();
    }
  }
}
