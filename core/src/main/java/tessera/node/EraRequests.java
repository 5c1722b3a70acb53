package tessera.node;

import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.EraId;
import tessera.api.KeptCopyName;
import tessera.api.PastRequest;
import tessera.api.Reply;
import tessera.api.Request;
import tessera.base.Formats;
import tessera.discovery.BoardResolver;
import tessera.routing.RoutingRefusals;

/** Serves the requests in which a client says in which era it has seen a {@code seq}. */
record EraRequests(ClusterInspector inspector, BoardResolver resolver) {
  /** Before it has joined, a server cannot tell whether its peers can read an era. */
  static final Answer NOT_JOINED =
      RoutingRefusals.catchingUp(
          "this server has not heard from the directory: is the cluster founded (tessera init), and are most seeds up?");

  /** Returns the check that must pass before the request is served, if it needs one. */
  static Request.@Nullable EraCheck checkBefore(Request request) {
    if (request instanceof Request.Read read && read.era() != null) {
      return new Request.EraCheck(read.board(), read.era(), read.atLeast().orElse(0));
    } else if (request instanceof PastRequest.Filter filter && filter.era() != null) {
      return new Request.EraCheck(filter.board(), filter.era(), Math.max(0, filter.after()));
    }
    return request instanceof Request.History page && page.era() != null
        ? new Request.EraCheck(page.board(), page.era(), page.after())
        : null;
  }

  /** Returns what to serve after that check, or null if its answer is the request's. */
  static @Nullable Request after(Answer checked, Request request) {
    boolean isShared = checked instanceof Answer.Reached;
    if (request instanceof Request.History page) {
      return isShared ? new Request.History(page.board(), page.after(), page.limit()) : null;
    } else if (request instanceof PastRequest.Filter) {
      return isShared ? request : null;
    }
    var read = (Request.Read) request;
    return isShared || checked.equals(Answer.Invalid.OTHER_ERA)
        ? new Request.Read(read.board(), isShared ? read.atLeast() : OptionalLong.empty())
        : null;
  }

  void submit(Request.EraCheck check, long deadlineNanos, Consumer<Reply> reply) {
    if (inspector.cluster() == 0) {
      reply.accept(new Reply(NOT_JOINED, null));
    } else if (mayFail(check)) {
      resolver.submit(check.board(), check, deadlineNanos, reply);
    } else {
      reply.accept(new Reply(new Answer.Reached(check.seq()), null));
    }
  }

  /** Only a restore can use the numbers of a first era again, so most checks cost nothing. */
  private boolean mayFail(Request.EraCheck check) {
    return inspector.hasFormat(Formats.ERA_IDS)
        && (inspector.isRestored() || (check.seq() > 0 && !check.era().equals(EraId.FIRST)))
        && !KeptCopyName.matches(check.board());
  }
}
