package tessera.node;

import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.EditId;
import tessera.api.Reply;
import tessera.api.Request;
import tessera.base.Member;
import tessera.board.Apps;
import tessera.board.Courier;
import tessera.routing.Deadlines;

/** Where a client's request that names several boards enters the cluster. */
final class MultiBoardRequests {
  private final Member self;
  private final Resolver resolver;

  private final Courier courier;
  private final Apps apps;
  private final Deadlines deadlines;
  private long reads;

  MultiBoardRequests(
      Member self, Resolver resolver, Courier courier, Apps apps, Deadlines deadlines) {

    this.self = self;
    this.resolver = resolver;

    this.courier = courier;
    this.apps = apps;
    this.deadlines = deadlines;
  }

  /**
   * Sends an edit to its decider, the first of its boards by name. Since the set of boards alone
   * fixes that, a resend finds the same outcome, and racing moves meet on the same board first.
   */
  void edit(Request.Edit edit, long deadlineNanos, Consumer<Reply> reply) {
    List<Request.Part> parts =
        edit.parts().stream().sorted(Comparator.comparing(Request.Part::board)).toList();
    var sorted =
        new Request.Edit(
            edit.subject(),
            edit.client(),
            edit.n(),
            edit.atMillis(),
            edit.settled(),
            parts,
            edit.isStampedHere());
    vet(sorted, parts.size() - 1, deadlineNanos, reply);
  }

  void read(Request.ReadCut read, long deadlineNanos, Consumer<Answer> answer) {
    // No token has an empty subject, so no client's edit has this name.
    var id = new EditId("", Long.toHexString(self.incarnation()), ++reads);
    new CutRead(read.boards(), courier, deadlines, deadlineNanos, answer).begin(id);
  }

  /**
   * Looks at each part, the decider's last. A missing board or a malformed part is told here, while
   * the edit can still be called invalid; once boards are asked, it could only be aborted.
   */
  private void vet(Request.Edit edit, int index, long deadlineNanos, Consumer<Reply> reply) {
    Request.Part part = edit.parts().get(index);
    Consumer<Answer> fail = answer -> reply.accept(new Reply(answer, null));
    resolver.resolve(
        part.board(),
        deadlineNanos,
        route -> {
          if (index == 0) {
            resolver.submit(route, edit, deadlineNanos, reply);
            return;
          }
          Answer invalid = apps.validate(resolver.appOf(route), part.opsJson());
          if (invalid != null) {
            fail.accept(invalid);
          } else {
            vet(edit, index - 1, deadlineNanos, reply);
          }
        },
        fail);
  }
}
