package tessera.node;

import java.util.function.Consumer;
import tessera.admission.AdmissionQueue;
import tessera.api.Reply;
import tessera.api.Request;
import tessera.discovery.BoardResolver;

/** Sends an admitted edit to its board or, if it spans several, to their coordination. */
record EditRouter(BoardResolver resolver, MultiBoardRequestHandler multiBoard)
    implements AdmissionQueue.Handler {
  @Override
  public void start(Request.Edit edit, long deadlineNanos, Consumer<Reply> reply) {
    if (edit.parts().size() > 1) {
      multiBoard.edit(edit, deadlineNanos, reply);
    } else {
      resolver.submit(edit.parts().get(0).board(), edit, deadlineNanos, reply);
    }
  }
}
