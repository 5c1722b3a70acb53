package tessera.migration;

import java.util.List;
import tessera.api.Answer;
import tessera.api.Fingerprint;
import tessera.api.MultiBoardStep;
import tessera.base.Decoder;
import tessera.base.MalformedException;
import tessera.base.migration.TrailingFields;
import tessera.board.machine.BoardMessage;
import tessera.board.machine.BoardMessage.Decide;
import tessera.board.machine.BoardMessage.Edit;
import tessera.board.machine.Timestamps;
import tessera.board.machine.Vote;

/** Reads the messages of formats 6 to 10. Each of those formats added its fields at the end. */
public final class UnversionedMessages {

  private UnversionedMessages() {}

  public static BoardMessage read(BoardMessage.Kind kind, Decoder in) {
    return switch (kind) {
      case CREATE ->
          new BoardMessage.Create(
              in.string(), in.string(), in.bytes(), in.remaining() > 0 ? in.number() : 0, 0);
      case SEAL -> new BoardMessage.Seal();
      case FORGET -> new BoardMessage.Forget(Timestamps.read(in));
      case REBASE -> new BoardMessage.Rebase();
      case IMPORT -> BoardMessage.Imported.read(in);
      case EDIT ->
          Edit.readStart(in)
              .with(TrailingFields.flag(in), TrailingFields.flag(in), Fingerprint.NONE);
      case DECIDE -> readDecide(in);
      case STEP ->
          new BoardMessage.Asked(
              MultiBoardStep.read(in),
              in.remaining() > 0 ? Timestamps.read(in) : OldTimestamps.absent());
      default -> throw new MalformedException("no release wrote " + kind + " without a format");
    };
  }

  private static Decide readDecide(Decoder in) {
    Edit own = Edit.readStart(in);
    List<Vote> votes = in.list(Vote::read);
    Answer.Rejected objection = Decide.readObjection(in);
    boolean isTentative = TrailingFields.flag(in);
    long beganAtSeq = in.remaining() > 0 ? in.number() : Decide.UNKNOWN_BEGINNING;
    return new Decide(
        own.with(isTentative, false, Fingerprint.NONE), votes, objection, beganAtSeq, null);
  }
}
