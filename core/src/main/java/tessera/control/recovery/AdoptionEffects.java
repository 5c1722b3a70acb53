package tessera.control.recovery;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import tessera.api.Report;
import tessera.base.ServerId;
import tessera.control.fleet.OrphanFate;
import tessera.directory.BoardEntry;
import tessera.directory.Directory;
import tessera.discovery.Adoption;
import tessera.discovery.Adoption.Effect;
import tessera.group.api.GroupId;

/** What it would do to boards if a directory adopted one server. Without effects it is harmless. */
record AdoptionEffects(ServerId server, List<AdoptionEffects.OnBoard> boards) {
  record OnBoard(Adoption.Holding holding, Effect effect) {}

  /** The copy of the directory must be whole and up to date. */
  static AdoptionEffects of(Report.Holdings held, Directory adopter) {
    var boards = new ArrayList<OnBoard>();
    for (Report.Holdings.Board each : held.boards()) {
      var holding =
          new Adoption.Holding(
              new GroupId(each.group()),
              each.board(),
              each.era(),
              each.heardEra(),
              each.hasReplica(),
              requireNonNullElse(each.unsealedEra(), each.era()));
      BoardEntry listed = adopter.boardOf(holding.group());
      int listedEra =
          listed == null ? Math.max(holding.era(), holding.heardEra()) : listed.roster().era();
      Effect effect = holding.effectOf(held.cluster(), adopter.clusterId(), listedEra);
      if (effect == Effect.NONE && listed == null && becomesCopy(holding, adopter)) {
        effect = Effect.SETS_ASIDE;
      }
      if (effect != Effect.NONE) {
        boards.add(new OnBoard(holding, effect));
      }
    }
    return new AdoptionEffects(held.server(), boards);
  }

  /** Returns the listed boards whose present era the server knows to have been deleted. */
  static Stream<Report.Adoption.Effect> deletions(Report.ServerHoldings held, Directory adopter) {
    int shared = held.lanes().get(0).cluster().generationsSharedWith(adopter.clusterId());
    return Stream.ofNullable(held.seals())
        .flatMap(List::stream)
        .flatMap(
            seal ->
                Stream.ofNullable(adopter.boardOf(new GroupId(seal.group())))
                    .filter(board -> board.roster().era() == seal.era() && !board.isClosing())
                    .filter(board -> Directory.issuerOf(board.group(), seal.era()) < shared))
        .map(board -> new Report.Adoption.Effect(held.server(), board.name(), "deleted"));
  }

  /** Judges a group that is not listed. A forgotten one returns read-only if its name is in use. */
  private static boolean becomesCopy(Adoption.Holding holding, Directory adopter) {
    GroupId group = holding.group();
    return holding.hasReplica()
        && (adopter.isOrphan(group)
            ? OrphanFate.of(group, holding.unsealedEra(), adopter) == OrphanFate.IS_KEPT
            : adopter.board(holding.board()) != null || adopter.wasDeleted(holding.board()));
  }

  /** Returns the groups of which the server knows a later era than the directory. */
  List<GroupId> superseding() {
    return boards.stream()
        .filter(board -> board.effect() == Effect.SUPERSEDES)
        .map(board -> board.holding().group())
        .toList();
  }

  /** With {@code setsAside}, a later era is dropped, and only its replicas are worth a line. */
  List<Report.Adoption.Effect> describe(boolean setsAside) {
    return boards.stream()
        .filter(board -> board.holding().hasReplica() || !setsAside)
        .map(
            board ->
                new Report.Adoption.Effect(
                    server.host(), board.holding().board(), wordFor(board.effect(), setsAside)))
        .toList();
  }

  private static String wordFor(Effect effect, boolean setsAside) {
    if (effect == Effect.FREEZES) {
      return "frozen";
    }
    return effect == Effect.SUPERSEDES && !setsAside ? "supersedes" : "set_aside";
  }
}
