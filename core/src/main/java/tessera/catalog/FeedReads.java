package tessera.catalog;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.CatalogAnswer;
import tessera.api.CatalogRequest;
import tessera.api.Report;
import tessera.base.ServerId;
import tessera.discovery.AddressDistributor;
import tessera.discovery.BoardResolver;
import tessera.discovery.DirectoryForwarder;
import tessera.runtime.Clock;

/** Takes the feed's reads to their boards, directly or through {@link Relays}. */
record FeedReads(
    BoardResolver resolver,
    DirectoryForwarder forwarder,
    AddressDistributor addresses,
    RelayTimes times,
    FeedMetrics metrics,
    Clock clock) {
  private static final long LAST_CALL_NANOS = MILLISECONDS.toNanos(50);

  /**
   * Answers exactly once, by the deadline. Only what the board itself has given is taken from a
   * relay, so this server alone concludes that a board is purged or that its history is gone.
   *
   * @param insists whether the board is asked directly if its relay fails
   */
  void read(
      CatalogRequest.ToBoard request,
      List<Report.Site> relay,
      boolean insists,
      long deadlineNanos,
      Consumer<Answer> answer) {
    metrics.reads().increment();
    if (relay.isEmpty()) {
      readDirectly(request, deadlineNanos, answer);
      return;
    }
    relay.forEach(addresses::learn);
    long askedNanos = clock.nanos();
    List<ServerId> servers =
        times.ordered(relay.stream().map(Report.Site::server).toList(), askedNanos);
    forwarder.ask(
        servers,
        request,
        deadlineNanos,
        given -> {
          if (request instanceof CatalogRequest.ReadEdits) {
            times.onRead(servers.get(0), clock.nanos() - askedNanos, clock.nanos());
          }
          if (given instanceof CatalogAnswer) {
            answer.accept(given);
          } else if (!insists || deadlineNanos - clock.nanos() < LAST_CALL_NANOS) {
            answer.accept(new Answer.Unknown("the relay has not read it"));
          } else {
            metrics.unrelayedReads().increment();
            readDirectly(request, deadlineNanos, answer);
          }
        });
  }

  void readDirectly(CatalogRequest.ToBoard request, long deadlineNanos, Consumer<Answer> answer) {
    resolver.submit(
        request.board(), request, deadlineNanos, reply -> answer.accept(reply.answer()));
  }
}
