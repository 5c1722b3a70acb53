package tessera.server.gateway.http;

import static tessera.server.gateway.json.ClientRequest.ABSENT;

import java.util.List;
import java.util.Map;
import tessera.api.Answer;
import tessera.api.Reply;
import tessera.api.Request;
import tessera.app.Change;
import tessera.base.Formats;
import tessera.server.gateway.connection.RequestValidator;
import tessera.server.gateway.json.ClientRequest;
import tessera.server.gateway.json.RequestDeniedException;

/** Works out the operations of a revert, and submits them as an ordinary edit. */
final class RevertRoute {
  private final HttpRoutes.Exchange exchange;
  private final Errand errand;
  private final StateComparer states;
  private final String board;
  private final ClientRequest message;

  /** The edit, without its operations. */
  private final Request.Edit blank;

  /** Before format 14, a board knows a revert only by its operations. */
  private boolean isKnownByNumbers;

  private RevertRoute(HttpRoutes.Exchange exchange) {
    RequestValidator bearer = exchange.bearer();
    this.exchange = exchange;
    this.errand = exchange.beginErrand();
    this.states = new StateComparer(errand, bearer);
    this.board = bearer.writable(exchange.board());
    this.message = exchange.message();
    if (message.toSeq == ABSENT || message.ifSeq == ABSENT) {
      throw RequestDeniedException.malformed(
          "a revert needs \"toSeq\", and as \"ifSeq\" the seq that the board is at");
    }
    message.parts = List.of(new Request.Part(board, Request.Part.noOps()));
    this.blank = exchange.editIn(bearer, message);
  }

  static void serve(HttpRoutes.Exchange exchange) {
    var route = new RevertRoute(exchange);
    route.errand.withFormat(route::begin);
  }

  private void begin(int format) {
    isKnownByNumbers = format >= Formats.ORDERED_OUTCOMES;
    if (isKnownByNumbers) {
      errand.onFailure(this::answerUnlessJudged);
    }
    states.read(
        board,
        message.ifSeq,
        from ->
            states.read(
                board, message.toSeq, to -> states.overwrite(from, to.stateJson(), this::check)));
  }

  /** An earlier attempt may have been made while the history still had both states. */
  private void answerUnlessJudged(Reply failure) {
    if (!(failure.answer() instanceof Answer.Invalid)) {
      answer(failure);
      return;
    }
    errand.submit(
        editWith(Request.Part.noOps(), true).asQuestion(),
        reply ->
            answer(
                reply.answer() instanceof Answer.Refused refused
                        && refused.reason() == Answer.Refused.Reason.OUT_OF_ORDER
                    ? failure
                    : reply));
  }

  private void check(Change change) {
    long last = Math.max(message.toSeq, message.ifSeq);
    long after = message.force ? last : Math.min(message.toSeq, message.ifSeq);
    var check = new HistoryCheck(errand, change);
    check.findMovesInRevert(
        board,
        after,
        last,
        () -> {
          if (!check.warnings().isEmpty()) {
            throw Errand.notPossible(check.warnings().get(0) + "; it takes \"force\"");
          }
          send(change.steps());
        });
  }

  private void send(List<byte[]> steps) {
    if (steps.size() > 1) {
      throw new RequestDeniedException(
          Answer.Invalid.Reason.TOO_LARGE,
          "this revert takes " + steps.size() + " edits; send the steps of POST /v1/diffs");
    } else if (steps.isEmpty() && !isKnownByNumbers) {
      states.read(board, ABSENT, this::confirmUnchanged);
    } else if (steps.isEmpty()) {
      errand.submit(editWith(Request.Part.noOps(), true), this::answer);
    } else {
      submit(steps.get(0), isKnownByNumbers);
    }
  }

  /** The first attempt may have been made through a server that had an earlier format. */
  private void submit(byte[] ops, boolean byNumbers) {
    errand.submit(
        editWith(ops, byNumbers),
        reply -> {
          if (byNumbers
              && reply.answer() instanceof Answer.Invalid invalid
              && invalid.reason() == Answer.Invalid.Reason.REUSED) {
            submit(ops, false);
          } else {
            answer(reply);
          }
        });
  }

  private Request.Edit editWith(byte[] ops, boolean byNumbers) {
    Request.Part part =
        new Request.Part(board, ops).seenAt(blank.parts().get(0).seen()).onlyAt(message.ifSeq);
    return blank.withParts(List.of(byNumbers ? part.revertingTo(message.toSeq) : part));
  }

  private void confirmUnchanged(Answer.Past present) {
    Answer answer =
        present.seq() == message.ifSeq
            ? new Answer.Confirmed(Map.of(board, message.ifSeq))
            : new Answer.Rejected(
                board,
                present.seq(),
                "changed",
                "the board is at seq " + present.seq() + ", not " + message.ifSeq);
    answer(new Reply(answer, null));
  }

  private void answer(Reply reply) {
    exchange.respond(HttpResponses.of(reply));
  }
}
