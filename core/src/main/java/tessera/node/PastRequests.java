package tessera.node;

import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.KeptCopyName;
import tessera.api.PastRequest;
import tessera.api.Request;
import tessera.base.Formats;

/** Says what a question about the past becomes where bases do not exist. */
final class PastRequests {
  private PastRequests() {}

  /** Returns the request that any format and any kept copy can serve in its place, if one does. */
  static @Nullable Request plainFormOf(PastRequest request) {
    if (request instanceof PastRequest.Reach reach) {
      return reach.asRetention();
    }
    return request instanceof PastRequest.WithBases page ? page.asHistory() : null;
  }

  /** Returns why no replica can be asked this, or null. */
  static @Nullable Answer objectionTo(PastRequest request, ClusterInspector inspector) {
    if (KeptCopyName.matches(request.board())) {
      return notPossible("a kept copy has only its last state and its plain history");
    }
    return inspector.hasFormat(Formats.BASES) ? null : tooEarly(inspector);
  }

  /** A server that has not joined does not know the cluster's format. */
  static Answer tooEarly(ClusterInspector inspector) {
    return inspector.cluster() == 0
        ? EraRequests.NOT_JOINED
        : notPossible("past states, filters, diffs and ifSeq need `tessera upgrade finalize`");
  }

  private static Answer notPossible(String why) {
    return new Answer.Invalid(Answer.Invalid.Reason.NOT_POSSIBLE, why);
  }
}
