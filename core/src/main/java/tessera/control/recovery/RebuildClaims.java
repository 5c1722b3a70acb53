package tessera.control.recovery;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Command.Survey.Subject;
import tessera.api.Report;
import tessera.base.ServerId;
import tessera.control.survey.FleetSurvey;
import tessera.control.survey.LocalStatusReporter;
import tessera.control.survey.StalledBoard;
import tessera.directory.DirectoryApp;
import tessera.discovery.AddressDistributor;
import tessera.discovery.Adoption;
import tessera.group.api.Roster;
import tessera.routing.TimeoutQueue;

/**
 * Lets only one server rebuild a directory that has no replica left.
 *
 * <p>A claimant asks every server that answered its survey, and tries every server that those know
 * of, because an excerpt lists only a part of the fleet. Each names the servers that have claimed
 * before, and the claimant then asks those rivals. Of two claimants that ask any server in common,
 * the later one there thus reaches the other after the other has begun. A rival that has rebuilt
 * has another cluster id, which ends the claim. Between two that are still asking, the first by
 * name goes on.
 *
 * <p>No third server grants anything, so a claim that has failed is in nobody's way, and a server
 * that restarts forgets only what the others also know.
 */
public final class RebuildClaims {
  private static final String SILENT =
      "%s has not said whether it rebuilds the directory: ask again, or ask another server, or name"
          + " it as lost if it is";

  private final Report.Site self;
  private final FleetSurvey fleetSurvey;
  private final LocalStatusReporter statusReporter;
  private final AddressDistributor addresses;
  private final Adoption adoption;
  private final TimeoutQueue deadlines;

  /** The latest claim of each server that has asked this one. */
  private final Map<ServerId, Command.ClaimRebuild> heard = new TreeMap<>();

  /** This server's own claims that have not ended. */
  private final List<Attempt> open = new ArrayList<>();

  public RebuildClaims(
      Report.Site self,
      FleetSurvey fleetSurvey,
      LocalStatusReporter statusReporter,
      AddressDistributor addresses,
      Adoption adoption,
      TimeoutQueue deadlines) {
    this.adoption = adoption;
    this.self = self;
    this.fleetSurvey = fleetSurvey;
    this.statusReporter = statusReporter;
    this.addresses = addresses;
    this.deadlines = deadlines;
  }

  /**
   * Claims the rebuild for this server. Unless somebody objects, it passes on the claim, which the
   * caller must then {@link Attempt#use use}.
   *
   * @param epoch the highest epoch of the directory that the survey found
   * @param answered the servers that answered the survey, which must all answer again
   * @param refused is called at most once, and the claim then has no effect
   */
  void claim(
      long epoch,
      Set<ServerId> answered,
      List<ServerId> lost,
      long deadlineNanos,
      Consumer<Attempt> granted,
      Consumer<Answer> refused) {
    var gone = new TreeSet<>(lost);
    gone.removeAll(answered);
    var claim = new Command.ClaimRebuild(self, epoch);
    var attempt = new Attempt(claim, gone, deadlineNanos, granted, refused);
    open.add(attempt);
    attempt.askAll(answered);
  }

  Answer onClaim(Command.ClaimRebuild claim) {
    ServerId claimant = claim.rebuilder().server();
    if (knowsDirectoryAfter(claim.epoch())) {
      return refusal(
          self.server()
              + " knows more of the directory than the survey found: look at the status, and if need be ask that server");
    }
    int order = self.server().compareTo(claimant);
    if (order < 0 && !open.isEmpty()) {
      return takenBy(self.server());
    }
    if (order > 0) {
      List.copyOf(open).forEach(attempt -> attempt.fail(takenBy(claimant)));
    }
    // A claim of an earlier era was about an earlier loss.
    heard.values().removeIf(old -> Roster.eraOf(old.epoch()) < Roster.eraOf(claim.epoch()));
    heard.put(claimant, claim);
    return new Report.Claimants(
        heard.values().stream().map(Command.ClaimRebuild::rebuilder).toList(),
        addresses.sitesThatMayRun());
  }

  private boolean knowsDirectoryAfter(long epoch) {
    return statusReporter
        .examine(List.of(new Subject(DirectoryApp.GROUP.number(), epoch)))
        .replicas()
        .stream()
        .anyMatch(replica -> replica.epoch() > epoch || StalledBoard.isCopy(replica));
  }

  private static Answer takenBy(ServerId server) {
    return refusal(server + " has taken the same command: look at the status");
  }

  private static Answer refusal(String why) {
    return new Answer.Invalid(Answer.Invalid.Reason.NOT_POSSIBLE, why);
  }

  /** One claim by this server. A rival can end it until the moment at which it is used. */
  final class Attempt {
    private final Command.ClaimRebuild claim;
    private final Set<ServerId> gone;
    private final long deadlineNanos;
    private final Consumer<Attempt> granted;
    private final Consumer<Answer> refused;

    /** A server that was not in the survey may be down, and is waited for only until then. */
    private final long searchEndNanos;

    private final Set<ServerId> asked = new TreeSet<>();
    private final Set<ServerId> rivals = new TreeSet<>();
    private final Set<ServerId> reached = new TreeSet<>();
    private boolean isSearching = true;
    private int unanswered;

    private Attempt(
        Command.ClaimRebuild claim,
        Set<ServerId> gone,
        long deadlineNanos,
        Consumer<Attempt> granted,
        Consumer<Answer> refused) {
      this.claim = claim;
      this.gone = gone;
      this.deadlineNanos = deadlineNanos;
      this.granted = granted;
      this.refused = refused;
      this.searchEndNanos = deadlineNanos - (deadlineNanos - deadlines.nanos()) / 2;
    }

    /** Returns the servers that have answered, which an excerpt may not list. */
    Set<ServerId> reached() {
      return reached;
    }

    /** Ends the claim, and runs the rebuild in the same turn unless the claim had ended before. */
    void use(Runnable rebuild) {
      if (open.remove(this)) {
        rebuild.run();
      }
    }

    private void askAll(Set<ServerId> servers) {
      asked.addAll(servers);
      unanswered++;
      servers.forEach(server -> ask(server, true));
      onAnswered();
    }

    private void ask(ServerId server, boolean mustAnswer) {
      unanswered++;
      fleetSurvey.call(
          List.of(server),
          claim,
          mustAnswer ? deadlineNanos : searchEndNanos,
          answer -> {
            if (answer instanceof Report.Claimants found) {
              reached.add(server);
              follow(found);
            } else if (answer instanceof Answer.Invalid) {
              fail(answer);
            } else if (adoption.hasGoneOnWithout(server)) {
              fail(
                  refusal(
                      server + " follows a directory that is recovered already: ask that server"));
            } else if (mustAnswer) {
              fail(refusal(SILENT.formatted(server)));
            }
            onAnswered();
          });
    }

    private void follow(Report.Claimants found) {
      if (!isSearching || !open.contains(this)) {
        return;
      }
      for (Report.Site rival : found.claimants()) {
        if (!gone.contains(rival.server()) && rivals.add(rival.server())) {
          addresses.learn(rival);
        }
      }
      for (Report.Site other : found.known()) {
        if (!gone.contains(other.server()) && asked.add(other.server())) {
          addresses.learn(other);
          ask(other.server(), false);
        }
      }
    }

    private void onAnswered() {
      if (--unanswered > 0 || !open.contains(this)) {
        return;
      }
      if (isSearching) {
        // A rival that was asked in the search is asked again, since it may have begun afterwards.
        isSearching = false;
        askAll(rivals);
      } else {
        granted.accept(this);
      }
    }

    private void fail(Answer why) {
      if (open.remove(this)) {
        refused.accept(why);
      }
    }
  }
}
