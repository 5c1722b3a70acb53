package tessera.client;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Knows which features a session's cluster has. A server of an earlier release ignores what it does
 * not know, and takes a deletion for a purge. A cluster lists a feature only once none of its
 * servers can run such a release, and then keeps it.
 */
final class Features {
  static final String IF_SEQ = "ifSeq";

  /** Since this, a revert takes all the fields of an edit. */
  static final String REVISIONS = "revisions";

  private final ConnectionPool pool;
  private List<String> known = List.of();
  private @Nullable CompletableFuture<Void> question;

  Features(ConnectionPool pool) {
    this.pool = pool;
  }

  boolean isKnown(String feature) {
    return known.contains(feature);
  }

  /** Asks the cluster, unless it is known to have the feature. */
  CompletableFuture<Void> seek(String feature) {
    if (isKnown(feature)) {
      return CompletableFuture.completedFuture(null);
    } else if (question == null || question.isDone()) {
      question =
          Query.ask(
                  Query.Persistence.WHILE_PATIENT,
                  pool,
                  RoutingTable.ANY_BOARD,
                  (to, ref) -> to.send("{\"type\":\"cluster\",\"ref\":" + ref + '}'))
              .thenAccept(cluster -> known = cluster.features);
    }
    return question;
  }

  /** Sends a request if the cluster has the feature, and otherwise fails it. */
  <T> CompletableFuture<T> requiring(String feature, Supplier<CompletableFuture<T>> request) {
    return seek(feature)
        .thenCompose(
            unused -> isKnown(feature) ? request.get() : CompletableFuture.failedFuture(lack()));
  }

  static TesseraException lack() {
    return new TesseraException(
        "not_possible",
        "a server of an earlier release would misread this, so it needs `tessera upgrade finalize`");
  }
}
