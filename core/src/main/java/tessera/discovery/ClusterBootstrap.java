package tessera.discovery;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.Reply;
import tessera.api.Report;
import tessera.api.Request;
import tessera.base.ServerId;
import tessera.directory.Directory;
import tessera.directory.DirectoryApp;
import tessera.directory.DirectoryChange;
import tessera.directory.DirectoryMirror;
import tessera.group.api.Roster;
import tessera.routing.Route;
import tessera.routing.Router;
import tessera.routing.RoutingRefusals;
import tessera.routing.ServerRequestHandler;
import tessera.routing.TimeoutQueue;

/**
 * Carries out one {@link Request.FoundCluster}, on any server. It answers "created" once boards can
 * be created, which means that the cluster has an id, the directory works, and every seed has
 * registered.
 */
public final class ClusterBootstrap {
  private static final long POLL_NANOS = MILLISECONDS.toNanos(50);

  private final Request.FoundCluster request;
  private final SeedList seeds;
  private final ClusterPin pin;
  private final DirectoryMirror mirror;
  private final DirectoryClient directory;
  private final Router router;
  private final TimeoutQueue deadlines;
  private final long proposedId;
  private final int format;
  private final long wallSeconds;
  private final long deadlineNanos;
  private final Consumer<Answer> answer;
  private boolean inDoubt;

  public ClusterBootstrap(
      Request.FoundCluster request,
      SeedList seeds,
      ClusterPin pin,
      DirectoryMirror mirror,
      DirectoryClient directory,
      Router router,
      TimeoutQueue deadlines,
      long proposedId,
      int format,
      long wallMillis,
      long deadlineNanos,
      Consumer<Answer> answer) {
    this.request = request;
    this.seeds = seeds;
    this.pin = pin;
    this.mirror = mirror;
    this.directory = directory;
    this.router = router;
    this.deadlines = deadlines;
    this.proposedId = proposedId;
    this.format = format;
    this.wallSeconds = MILLISECONDS.toSeconds(wallMillis);
    this.deadlineNanos = deadlineNanos;
    this.answer = answer;
  }

  public void step() {
    if (request.step() == Request.FoundCluster.Step.END_RESTORE) {
      setRestoring(false, () -> answer.accept(new Answer.Created(false)));
      return;
    }
    seeds.hurry();
    Optional<String> pinned = pin.objectionTo(request);
    if (mirror.directory().cluster() != 0) {
      Optional<String> doubt = mirror.directory().whyIncomplete();
      if (!isRestore()) {
        catchUp();
      } else if (doubt.isPresent()) {
        retry(doubt.get()); // It may only seem to have no boards.
      } else {
        setRestoring(true, this::catchUp); // The cluster may have been founded by init.
      }
    } else if (pinned.isPresent()) {
      // It may be about to join its cluster, which would then count as founded already.
      String why = seeds.ownName() + " " + pinned.get();
      retry(new Answer.Invalid(Answer.Invalid.Reason.NOT_POSSIBLE, why));
    } else if (!seeds.foreign().isEmpty()) {
      retry("the seeds at " + seeds.foreign() + " belong to another cluster");
    } else if (!seeds.silent().isEmpty()) {
      retry("waiting for the seeds at " + seeds.silent());
    } else {
      var route = new Route(DirectoryApp.NAME, ServerRequestHandler.GROUP, seeds.founders());
      router.submit(route, request, deadlineNanos, this::onAsked);
    }
  }

  private boolean isRestore() {
    return request.step() == Request.FoundCluster.Step.BEGIN_RESTORE;
  }

  private void onAsked(Reply reply) {
    if (reply.answer() instanceof Report.Location group) {
      var roster = new Roster(group.epoch(), group.roster(), group.isDecreed());
      directory.submit(
          new DirectoryChange.FoundCluster(
              proposedId, roster, isRestore() ? true : null, wallSeconds, format),
          deadlineNanos,
          this::onEdited);
    } else if (reply.answer() instanceof Answer.Refused refused) {
      retry(refused.message());
    } else if (reply.answer() instanceof Answer.Invalid objection) {
      retry(objection.message());
    } else {
      retry("waiting for all of the seeds " + seeds.founders().servers() + " to agree");
    }
  }

  private void onEdited(Answer outcome) {
    if (outcome instanceof Answer.Refused refused) {
      retry(refused.message());
    } else {
      inDoubt |= !(outcome instanceof Answer.Rejected);
      retry("waiting for the directory's copy");
    }
  }

  private void setRestoring(boolean isRestoring, Runnable then) {
    directory.submit(
        new DirectoryChange.SetRestoring(isRestoring),
        deadlineNanos,
        outcome -> {
          if (DirectoryClient.seqOf(outcome) > 0) {
            then.run();
          } else {
            inDoubt |= outcome instanceof Answer.Unknown;
            retry(directory.outOfReach(outcome).message());
          }
        });
  }

  private void catchUp() {
    directory.catchUp(deadlineNanos, this::awaitSeeds, refused -> retry(refused.message()));
  }

  private void awaitSeeds() {
    Directory copy = mirror.directory();
    List<ServerId> missing =
        copy.roster().servers().stream().filter(seed -> copy.position(seed) == null).toList();
    if (missing.isEmpty()) {
      answer.accept(new Answer.Created(copy.cluster() == proposedId));
    } else {
      retry("waiting for the seeds " + missing + " to register");
    }
  }

  private void retry(String obstacle) {
    retry(inDoubt ? new Answer.Unknown(obstacle) : RoutingRefusals.noMajority(obstacle));
  }

  private void retry(Answer atDeadline) {
    if (deadlines.nanos() + 2 * POLL_NANOS < deadlineNanos) {
      deadlines.after(POLL_NANOS, this::step);
    } else {
      answer.accept(atDeadline);
    }
  }
}
