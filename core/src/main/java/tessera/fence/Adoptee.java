package tessera.fence;

import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.toSet;

import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Report;
import tessera.api.Report.ServerHoldings.Seal;
import tessera.api.Siblings;
import tessera.api.Standing;
import tessera.base.ActiveFormat;
import tessera.base.ServerId;
import tessera.discovery.Adoption;
import tessera.discovery.ForeignCalls;
import tessera.group.api.GroupId;
import tessera.runtime.Clock;

/**
 * A server's part in being adopted by another directory: it shows what it holds, and changes its
 * cluster when a keeper of that directory says so, whether for an operator or at its own request.
 *
 * <p>The keeper judges what all lanes hold together, but each lane changes its own cluster. One
 * that a crash leaves behind meets the first lane as a foreigner, keeps the server fenced, and is
 * adopted as a whole server would be.
 */
public final class Adoptee {
  private static final Logger LOG = LoggerFactory.getLogger(Adoptee.class);

  /** How long the other directory may take to judge a late join. */
  public static final long JOIN_NANOS = SECONDS.toNanos(3);

  /** A refusal seldom changes, and each request lists all of this server's boards. */
  private static final long REFUSED_PAUSE_NANOS = SECONDS.toNanos(10);

  /** So many fit in a call's time. Those of the latest boards come first. */
  public static final int MAX_SEALS = 10_000;

  private final ServerId self;
  private final Siblings<Adoptee> lanes;
  private final Adoption adoption;
  private final ActiveFormat format;
  private final Fence fence;
  private final ForeignCalls calls;
  private final Clock clock;
  private long nextRequestNanos;
  private String lastObjection = "";

  public Adoptee(
      ServerId self,
      Siblings<Adoptee> lanes,
      Adoption adoption,
      ActiveFormat format,
      Fence fence,
      ForeignCalls calls,
      Clock clock) {
    this.self = self;
    this.lanes = lanes;
    this.adoption = adoption;
    this.format = format;
    this.fence = fence;
    this.calls = calls;
    this.clock = clock;
    calls.serve(Command.ShowHoldings.class, this::showWithSeals);
    calls.serve(Command.TakeCluster.class, this::passOn);
  }

  /** Whether a descendant has found that joining it would change a board. */
  boolean isTurnedAway() {
    return !lastObjection.isEmpty();
  }

  /** Asks a working descendant for a late join, which it grants if that changes no board. */
  void askToJoin(Standing descendant) {
    if (clock.nanos() < nextRequestNanos) {
      return;
    }
    nextRequestNanos = Clock.NEVER;
    showHoldings(shown -> askToJoin(descendant, shown));
  }

  private void showWithSeals(Command.ShowHoldings request, Consumer<Answer> answer) {
    lanes.readAll(
        lane -> lane.adoption.seals(),
        all -> {
          List<Seal> seals =
              all.stream()
                  .flatMap(List::stream)
                  .filter(
                      it -> request.sealsThrough() == null || it.group() <= request.sealsThrough())
                  .sorted(Comparator.comparingInt(Seal::group).reversed())
                  .distinct()
                  .limit(MAX_SEALS)
                  .toList();
          showHoldings(
              held -> answer.accept(new Report.ServerHoldings(held.server(), held.lanes(), seals)));
        });
  }

  private void showHoldings(Consumer<Report.ServerHoldings> then) {
    lanes.readAll(
        Adoptee::holdings, all -> then.accept(new Report.ServerHoldings(self.host(), all)));
  }

  private void askToJoin(Standing descendant, Report.ServerHoldings all) {
    List<Report.Holdings> shown =
        all.lanes().stream().filter(it -> descendant.cluster().descendsFrom(it.cluster())).toList();
    calls.call(
        descendant.address(),
        new Command.JoinLate(
            descendant.cluster().id(), new Report.ServerHoldings(all.server(), shown)),
        clock.nanos() + 2 * JOIN_NANOS,
        answer -> {
          nextRequestNanos = 0;
          if (answer instanceof Report.Sites members) {
            for (Report.Holdings lane : shown) {
              passOn(
                  new Command.TakeCluster(lane, descendant, List.of(), members.sites()),
                  unused -> {});
            }
          } else if (answer instanceof Answer.Invalid objection) {
            onObjection(objection.message());
          }
        });
  }

  private void onObjection(String objection) {
    nextRequestNanos = clock.nanos() + REFUSED_PAUSE_NANOS;
    if (!objection.equals(lastObjection)) {
      lastObjection = objection;
      LOG.warn("This server cannot join the recovered directory by itself: {}", objection);
    }
  }

  /** The first lane refuses an order for a lane that this server no longer has. */
  private void passOn(Command.TakeCluster order, Consumer<Answer> answer) {
    int named = order.shown().server().lane();
    int lane = named < lanes.count() ? named : 0;
    Consumer<Answer> back = lanes.callbackFrom(lane, answer);
    lanes.tell(lane, it -> it.obey(order, back));
  }

  private void obey(Command.TakeCluster order, Consumer<Answer> answer) {
    if (adoption.mustWait()) {
      String why = self + " is still importing the history of an earlier release";
      answer.accept(new Answer.Refused(Answer.Refused.Reason.CATCHING_UP, why, 1_000));
      return;
    }
    Report.Holdings now = holdings();
    if (!order.shown().equals(now) && !order.shown().equals(now.withoutUnsealedEras())) {
      answer.accept(
          new Answer.Refused(
              Answer.Refused.Reason.CATCHING_UP,
              "the boards on " + self + " have just changed",
              100));
      return;
    }
    join(
        order.adopter(),
        order.setAside().stream().map(GroupId::new).collect(toSet()),
        order.members(),
        () -> answer.accept(new Report.Accepted(self + " is adopted")));
  }

  private void join(
      Standing adopter, Set<GroupId> setAside, List<Report.Site> members, Runnable done) {
    lastObjection = "";
    fence.raise(adopter);
    adoption.adopt(adopter.cluster(), setAside, members, done);
  }

  private Report.Holdings holdings() {
    return new Report.Holdings(
        self,
        adoption.cluster(),
        format.number(),
        adoption.holdings().stream()
            .map(
                it ->
                    new Report.Holdings.Board(
                        it.group().number(),
                        it.board(),
                        it.era(),
                        it.heardEra(),
                        it.hasReplica(),
                        it.unsealedEra()))
            .toList());
  }
}
