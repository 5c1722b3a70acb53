package tessera.node;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.CatalogAnswer;
import tessera.api.CatalogRequest;
import tessera.api.Command;
import tessera.api.KeptCopyName;
import tessera.api.Reply;
import tessera.api.Request;
import tessera.api.Sending;
import tessera.base.Formats;
import tessera.catalog.Catalog;
import tessera.kept.CopyRouter;
import tessera.routing.RoutingRefusals;

/**
 * Takes the requests that change something without being edits, so that no late copy of one undoes
 * a later change. Each names one of the {@link tessera.api.Revisions} of its board or of the
 * directory.
 */
record GuardedChanges(
    ClusterInspector inspector, Catalog catalog, DirectoryRequestHandler directory) {
  private static final Answer.Invalid NOT_FINALIZED =
      new Answer.Invalid(
          Answer.Invalid.Reason.NOT_POSSIBLE, "revisions need `tessera upgrade finalize`");

  /** Returns true if it answers the request, and false if that must take its ordinary path. */
  boolean take(Request request, Sending sending, long deadlineNanos, Consumer<Reply> reply) {
    Consumer<Answer> answer = given -> reply.accept(new Reply(given, null));
    boolean hasRevisions = inspector.cluster() != 0 && inspector.hasFormat(Formats.REVISIONS);
    boolean isForCopy = CopyRouter.includes(request);
    CatalogRequest.Change change = changeIn(request);
    if (inspector.cluster() == 0 && (change != null || asksRevision(request)) && !isForCopy) {
      answer.accept(EraRequests.NOT_JOINED);
    } else if (!hasRevisions && asksRevision(request)) {
      answer.accept(NOT_FINALIZED);
    } else if (!hasRevisions && sending.revision() != Sending.UNNAMED) {
      // The client has the revision from a server that knows of the upgrade.
      answer.accept(RoutingRefusals.catchingUp(NOT_FINALIZED.message()));
    } else if (hasRevisions && change != null && !KeptCopyName.matches(change.board())) {
      catalog.change(change, sending, deadlineNanos, reply);
    } else if (hasRevisions && request instanceof Command.Order order && !isForCopy) {
      submit(order, sending, deadlineNanos, answer);
    } else if ((change != null || request instanceof Command.Order || isRescue(request))
        && sending.unreadMillis() > Sending.PROMPT_MILLIS) {
      answer.accept(Sending.MAY_BE_LATE); // Nothing tells what has happened since it was sent.
    } else {
      return false;
    }
    return true;
  }

  private void submit(
      Command.Order order, Sending sending, long deadlineNanos, Consumer<Answer> answer) {
    Consumer<Answer> told = given -> answer.accept(sending.blaming(given));
    directory.submit(
        new Command.FindRevision(List.of(order.setting())),
        deadlineNanos,
        given -> {
          if (given instanceof CatalogAnswer.Revision present) {
            sending.choose(
                present,
                revision ->
                    directory.submit(new Command.Since(revision, order), deadlineNanos, told),
                answer);
          } else {
            answer.accept(given);
          }
        });
  }

  private static CatalogRequest.@Nullable Change changeIn(Request request) {
    if (request instanceof Request.Retention wish && wish.isChange() && !wish.isFirstWish()) {
      return new CatalogRequest.Retain(wish.board(), wish.days(), wish.requireAt());
    }
    return request instanceof CatalogRequest.Change change ? change : null;
  }

  private static boolean asksRevision(Request request) {
    return request instanceof Command.FindRevision
        || request instanceof CatalogRequest.ReadRevision;
  }

  /** These must work while the directory has no majority, so they have no revision. */
  private static boolean isRescue(Request request) {
    return (request instanceof Command.Vouch vouch && vouch.isConfirmed())
        || (request instanceof Command.AcceptLoss loss && loss.isConfirmed())
        || (request instanceof Command.AdoptServers adoption && adoption.isConfirmed());
  }
}
