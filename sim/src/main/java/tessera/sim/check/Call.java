package tessera.sim.check;

import tessera.api.Request;
import tessera.base.ServerId;

/** One attempt at a request, through one server. */
public record Call(int id, ServerId server, Request request, long sentNanos, long timeoutNanos) {
  @Override
  public String toString() {
    String what = request.toString();
    if (request instanceof Request.Edit edit) {
      what = Tag.of(edit) + " on " + String.join(", ", Witness.boardsOf(edit));
    } else if (request instanceof Request.CreateBoard create) {
      what = "create " + create.board();
    }
    return "call " + id + " (" + what + " via " + server + ")";
  }
}
