package tessera.board;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.CatalogRequest;
import tessera.api.EraMark;
import tessera.api.PastRequest;
import tessera.api.Request;
import tessera.board.machine.BoardRefusals;
import tessera.board.multiboard.BoardSender;
import tessera.board.multiboard.CommitParticipant;

/**
 * Dispatches the requests about a {@link Board} that are no edits, if the replica can answer them.
 */
public final class BoardQueries {
  private final Board board;
  private final ReadHandler reads;
  private final MarksHandler marks;
  private final RetentionHandler retention;
  private final CommitParticipant participant;
  private final BoardSender sender;
  private final BoardResources resources;
  private @Nullable TimeFence timeFence;

  BoardQueries(
      Board board,
      ReadHandler reads,
      MarksHandler marks,
      RetentionHandler retention,
      CommitParticipant participant,
      BoardSender sender,
      BoardResources resources) {
    this.board = board;
    this.reads = reads;
    this.marks = marks;
    this.retention = retention;
    this.participant = participant;
    this.sender = sender;
    this.resources = resources;
  }

  /** See {@link Request.EraCheck}. */
  public void checkEra(Request.EraCheck check, Consumer<Answer> answer) {
    if (serves(answer)) {
      board.eraGuard().check(new EraMark(check.era(), check.seq()), answer);
    }
  }

  public void read(Request.Read read, Consumer<Answer> answer) {
    if (serves(answer)) {
      marks.readState(read, answer);
    }
  }

  /** Reads the state alone, without the board's {@link BoardFacts}. */
  public void readEvenIfDeleted(Request.Read read, Consumer<Answer> answer) {
    if (serves(answer)) {
      reads.read(read, answer);
    }
  }

  /** Reads a page of history. Pages are bounded in bytes, so only an empty page marks the end. */
  public void history(Request.History request, Consumer<Answer> answer) {
    if (serves(answer)) {
      reads.history(request, answer);
    }
  }

  public void past(PastRequest request, Consumer<Answer> answer) {
    if (serves(answer)) {
      new PastHandler(board, reads, resources).serve(request, answer);
    }
  }

  public void serve(CatalogRequest.ToBoard request, Consumer<Answer> answer) {
    if (!board.canTakeEdits() || board.isSealed()) {
      answer.accept(board.refusal());
    } else if (request instanceof CatalogRequest.ReadEdits page) {
      new FeedReader(board, reads, participant).read(page, answer);
    } else if (request instanceof CatalogRequest.ReadState state) {
      new FeedReader(board, reads, participant).read(state, answer);
    } else if (request instanceof CatalogRequest.ReadEnd) {
      new FeedReader(board, reads, participant).readEnd(answer);
    } else if (request instanceof CatalogRequest.Find find) {
      new BoardSearch(board, find.search()).serve(answer);
    } else if (request instanceof CatalogRequest.ReadRevision read) {
      marks.readRevision(read.settings(), answer);
    } else if (request.onlyReads()) {
      marks.read(answer);
    } else if (sender.hasRoom()
        || (request instanceof CatalogRequest.Configure change && change.setsRetention())) {
      // A shorter retention is a remedy for full disks.
      marks.set(request, answer);
    } else {
      answer.accept(
          BoardRefusals.overloaded("too many edits await this board, or its disks are full"));
    }
  }

  /** Shows or changes for how long the history is kept. */
  public void retention(Request.Retention request, Consumer<Answer> answer) {
    if (serves(answer)) {
      retention.serve(request, participant, answer);
    }
  }

  /** Reads a page for a peer. One in another era may have other edits under the same numbers. */
  public void shareHistory(Request.HistoryCopy request, Consumer<Answer> answer) {
    if (board.hasSoundHistory() && request.era() == board.group().roster().era()) {
      reads.shareHistory(request, answer);
    } else {
      answer.accept(board.refusal());
    }
  }

  TimeFence timeFence() {
    if (timeFence == null) {
      timeFence = new TimeFence(board, sender, resources.clock());
    }
    return timeFence;
  }

  /** Returns false after giving a refusal. */
  private boolean serves(Consumer<Answer> answer) {
    boolean serves = board.canAnswer() && !board.isSealed();
    if (!serves) {
      answer.accept(board.refusal());
    }
    return serves;
  }
}
