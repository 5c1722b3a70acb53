package tessera.server.cli;

import java.util.Optional;
import tessera.server.runtime.StartupException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/**
 * Puts into words what the status says of a server that is being drained or removed. Only the
 * status's list of cleared servers gives the all-clear, never a server's absence from a list.
 */
final class DepartureReport {
  /** A server that runs may miss a survey or two. */
  private static final int SILENT_SURVEYS = 8;

  /** Kept copies that stay for so many surveys may have nowhere to go, or be damaged. */
  private static final int UNMOVED_SURVEYS = 120;

  private final String name;
  private long movableCopies;
  private long shortCopies;
  private int unmovedSurveys;
  private int silentSurveys;
  private JsonNode server = MissingNode.getInstance();
  private JsonNode cleared = MissingNode.getInstance();

  DepartureReport(String name) {
    this.name = name;
  }

  /** Takes in the latest status, and returns what is worth waiting for, if anything. */
  Optional<String> awaitedIn(JsonNode status) {
    cleared = status.path("cleared");
    server =
        status
            .path("servers")
            .valueStream()
            .filter(it -> it.path("name").asString().equals(name))
            .findAny()
            .orElse(MissingNode.getInstance());
    if (server.path("state").asString("").equals("active")) {
      throw new StartupException(name + " has been undrained meanwhile");
    }
    int replicas = server.path("replicas").asInt(0);
    if (replicas > 0) {
      String stuck = status.path("troubles").isEmpty() ? "" : "; `tessera status` shows trouble";
      return Optional.of(replicas + " replicas left" + stuck);
    }
    int copies = status.path("copying").size();
    if (copies > 0) {
      return Optional.of("the history of " + copies + " boards is still being copied");
    }
    if (isSilent() && ++silentSurveys < SILENT_SURVEYS) {
      return Optional.of("waiting for " + name + " to answer");
    }
    if (isSilent()) {
      return copiesAwaitedIn(status);
    }
    long movable =
        status
            .path("keptCopies")
            .valueStream()
            .filter(
                it -> it.path("setAsideAt").isNumber() && CopyReport.holdersOf(it).contains(name))
            .count();
    unmovedSurveys = movable == movableCopies ? unmovedSurveys + 1 : 0;
    // A server may still count a copy that is listed only on its new holders.
    boolean isAnySetAside =
        status.path("keptCopies").valueStream().anyMatch(it -> it.path("setAsideAt").isNumber());
    boolean isMoving = (isAnySetAside || movableCopies > 0) && unmovedSurveys < UNMOVED_SURVEYS;
    movableCopies = movable;
    if (isMoving && isUp() && !isCleared()) {
      return Optional.of(movable + " kept copies left");
    }
    return isCleared() || keptCopies() > 0
        ? Optional.empty()
        : Optional.of(
            name
                + " has yet to hear of this or to pass on its audit records (see its log),"
                + " or some board's servers do not answer");
  }

  /** The other servers of a silent one's kept copies must first replace it, as for its replicas. */
  private Optional<String> copiesAwaitedIn(JsonNode status) {
    long left = CopyReport.countShortOf(name, status);
    unmovedSurveys = left == shortCopies ? unmovedSurveys + 1 : 0;
    shortCopies = left;
    return left > 0 && unmovedSurveys < UNMOVED_SURVEYS
        ? Optional.of(left + " kept copies are still being duplicated")
        : Optional.empty();
  }

  /** Whether the server is silent, and the others have made good all that they can. */
  boolean isReplaced() {
    return isSilent() && shortCopies == 0;
  }

  /** A server of format 11 clears nobody. Its word that this one is up and empty must do. */
  boolean isCleared() {
    return cleared.isMissingNode()
        ? isUp() && keptCopies() == 0
        : cleared.valueStream().anyMatch(it -> it.asString().equals(name));
  }

  private boolean isSilent() {
    return !isCleared() && !isUp();
  }

  /** Returns a sentence without its full stop, once nothing is awaited. */
  String conclusion() {
    if (isCleared()) {
      return name + " holds no replicas, and may be stopped";
    } else if (isSilent() && shortCopies > 0) {
      return ("%s did not answer, and %d of its kept copies are still short of servers. Repeat"
              + " this command before you replace another server")
          .formatted(name, shortCopies);
    }
    return name
        + " is on no board's roster, but "
        + (isSilent()
            ? "it did not answer, so its disk may have kept copies that are not listed"
            : ("it has %d kept copies, with edits that their boards may lack. Do not wipe it"
                    + " before they have moved, or you have deleted them: see `tessera status`")
                .formatted(keptCopies()));
  }

  private boolean isUp() {
    return server.path("health").asString("").equals("up");
  }

  private long keptCopies() {
    return CopyReport.keptBy(server);
  }
}
