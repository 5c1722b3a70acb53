package tessera.board;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.api.OwedCommit;
import tessera.board.machine.BoardMessage;
import tessera.board.multiboard.CommitParticipant;
import tessera.board.multiboard.OutcomeHandover;
import tessera.board.multiboard.ReceiptCollector;

/** Ends a {@link Board} that is being purged, without leaving a multi-board edit in doubt. */
public final class BoardClosing {
  private final Board board;
  private final CommitParticipant participant;
  private final ReceiptCollector receiptCollector;
  private final BoardResources resources;
  private boolean sealing;
  private @Nullable OutcomeHandover handover;

  BoardClosing(
      Board board,
      CommitParticipant participant,
      ReceiptCollector receiptCollector,
      BoardResources resources) {
    this.board = board;
    this.participant = participant;
    this.receiptCollector = receiptCollector;
    this.resources = resources;
  }

  /** Multicasts the message after which no replica accepts an edit, unless it is in flight. */
  public void seal() {
    if (!board.isSealed() && !sealing) {
      sealing = true;
      participant.multicast(new BoardMessage.Seal(), unused -> sealing = false);
    }
  }

  /**
   * Hands over the outcomes of a sealed board, once its multi-board edits have ended. Call it until
   * it returns true, and the board may then be erased.
   */
  public boolean windUp() {
    board.group().deliverDeferred();
    if (!board.isSealed()
        || !board.machine().timestampQueue().isEmpty()
        || !receiptCollector.awaitsOnlyWrittenOffVoters()) {
      return false;
    }
    if (handover == null) {
      handover = new OutcomeHandover(board, resources.stepSender(), resources.clock());
    }
    return handover.advance();
  }

  /** Returns the commits that must outlast a board that is {@linkplain #windUp wound up}. */
  public List<OwedCommit> owedCommits() {
    return receiptCollector.owed();
  }
}
