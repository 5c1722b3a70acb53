package tessera.control.survey;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.Report;
import tessera.api.Request;
import tessera.base.ServerId;
import tessera.discovery.AddressDistributor;
import tessera.group.api.Roster;
import tessera.routing.Route;
import tessera.routing.Router;
import tessera.routing.ServerRequestHandler;
import tessera.routing.TimeoutQueue;

/**
 * One server's part in a survey of many. A long list is split into shares, and one delegate in each
 * share surveys the rest of it, so no server contacts more than a few others. Only a server's first
 * lane is asked, and it answers for all of them.
 */
public abstract class SurveyRound {
  private static final int FAN_OUT = 16;

  /**
   * How many servers of a share are tried as its delegate in one call, in case the first is down.
   */
  private static final int DELEGATES = 3;

  /** What a server needs to reach others. */
  public record Means(
      ServerId self, Router router, AddressDistributor addresses, TimeoutQueue deadlines) {
    /** Sends a request to one of these servers, which serves it itself. */
    void call(
        List<ServerId> servers, Request request, long deadlineNanos, Consumer<Answer> answer) {
      var route = new Route("the server", ServerRequestHandler.GROUP, new Roster(servers));
      router.submit(route, request, deadlineNanos, reply -> answer.accept(reply.answer()));
    }
  }

  private final Means means;
  private final List<ServerId> servers;
  private final Map<ServerId, Report.Site> sites = new HashMap<>();
  private final long deadlineNanos;
  private int open = 1;

  protected SurveyRound(
      Means means, List<ServerId> servers, List<Report.Site> sites, long timeoutMillis) {
    this.means = means;
    this.servers = servers;
    sites.forEach(site -> this.sites.put(site.server(), site));
    this.deadlineNanos = means.deadlines().nanos() + MILLISECONDS.toNanos(timeoutMillis);
  }

  /** Returns the request with which a delegate is to survey these servers. */
  protected abstract Request surveyOf(
      List<ServerId> share, List<Report.Site> sites, long timeoutMillis);

  /** Takes a delegate's answer, and returns whether it had findings. */
  protected abstract boolean add(Answer answer);

  /** Adds this server's own findings, and then runs the action. */
  protected abstract void examineSelf(Runnable done);

  /** Is called once, when all shares have ended. */
  protected abstract void finish();

  public final void begin() {
    List<ServerId> others = servers.stream().filter(id -> !id.equals(means.self())).toList();
    int share = Math.max(1, (others.size() + FAN_OUT - 1) / FAN_OUT);
    for (int from = 0; from < others.size(); from += share) {
      open++;
      delegate(others.subList(from, Math.min(others.size(), from + share)));
    }
    if (others.size() == servers.size()) {
      endShare();
    } else {
      examineSelf(this::endShare);
    }
  }

  /** Has another server survey the whole list. A last {@link #endShare} replaces {@link #begin}. */
  final void relay(ServerId relay, Runnable onFailure) {
    open++;
    means.call(
        List.of(relay),
        surveyOf(servers, sitesOf(servers), delegatesMillis()),
        deadlineNanos,
        answer -> {
          if (!add(answer)) {
            onFailure.run();
          }
          endShare();
        });
  }

  private void delegate(List<ServerId> share) {
    List<ServerId> delegates = share.subList(0, Math.min(DELEGATES, share.size()));
    long timeoutMillis = delegatesMillis();
    sitesOf(delegates).forEach(means.addresses()::learn);
    means.call(
        delegates,
        surveyOf(share, sitesOf(share), timeoutMillis),
        deadlineNanos,
        answer -> {
          if (!add(answer) && share.size() > DELEGATES && timeoutMillis > 0) {
            delegate(share.subList(DELEGATES, share.size()));
          } else {
            endShare();
          }
        });
  }

  /** A delegate gets less time, so that it can give up on silent servers and still answer. */
  private long delegatesMillis() {
    return NANOSECONDS.toMillis(deadlineNanos - means.deadlines().nanos()) * 3 / 4;
  }

  private List<Report.Site> sitesOf(List<ServerId> some) {
    return some.stream().map(sites::get).filter(Objects::nonNull).toList();
  }

  final void endShare() {
    if (--open == 0) {
      finish();
    }
  }
}
