package tessera.sim.check;

import java.util.List;
import tessera.api.PastRequest;
import tessera.api.Request;
import tessera.base.ServerId;

/** One attempt at a request, through one server. */
public record Call(int id, ServerId server, Request request, long sentNanos, long timeoutNanos) {
  /** The boards that a client's request names. */
  public static List<String> boardsOf(Request request) {
    if (request instanceof Request.Edit edit) {
      return ReferenceHistory.boardsOf(edit);
    } else if (request instanceof Request.Read read) {
      return List.of(read.board());
    } else if (request instanceof Request.History history) {
      return List.of(history.board());
    } else if (request instanceof PastRequest past) {
      return List.of(past.board());
    }
    return request instanceof Request.ReadCut cut ? cut.boards() : List.of();
  }

  @Override
  public String toString() {
    String what = request.toString();
    if (request instanceof Request.Edit edit) {
      what = Tag.of(edit) + " on " + String.join(", ", ReferenceHistory.boardsOf(edit));
    } else if (request instanceof Request.CreateBoard create) {
      what = "create " + create.board();
    }
    return "call " + id + " (" + what + " via " + server + ")";
  }
}
