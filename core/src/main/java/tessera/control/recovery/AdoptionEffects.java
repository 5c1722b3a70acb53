package tessera.control.recovery;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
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

  /**
   * Judges lanes that are adopted together. Any of them may bring a later era of a board that is
   * not listed, which then supersedes the others' replicas. The copy of the directory must be whole
   * and up to date.
   */
  static List<AdoptionEffects> of(Collection<Report.Holdings> lanes, Directory adopter) {
    var latestEras = new HashMap<GroupId, Integer>();
    for (Report.Holdings lane : lanes) {
      for (Adoption.Holding holding : holdingsOf(lane)) {
        int era = holding.latestEraAfter(lane.cluster(), adopter.clusterId());
        latestEras.merge(holding.group(), era, Math::max);
      }
    }
    return lanes.stream().map(lane -> of(lane, latestEras, adopter)).toList();
  }

  private static List<Adoption.Holding> holdingsOf(Report.Holdings lane) {
    return lane.boards().stream()
        .map(
            each ->
                new Adoption.Holding(
                    new GroupId(each.group()),
                    each.board(),
                    each.era(),
                    each.heardEra(),
                    each.hasReplica(),
                    requireNonNullElse(each.unsealedEra(), each.era())))
        .toList();
  }

  private static AdoptionEffects of(
      Report.Holdings held, Map<GroupId, Integer> latestEras, Directory adopter) {
    var boards = new ArrayList<OnBoard>();
    for (Adoption.Holding holding : holdingsOf(held)) {
      GroupId group = holding.group();
      BoardEntry listed = adopter.boardOf(group);
      int listedEra =
          listed != null
              ? listed.roster().era()
              : Math.max(
                  latestEras.getOrDefault(group, 0),
                  requireNonNullElse(adopter.sealedEraOf(group), 0));
      Effect effect = holding.effectOf(held.cluster(), adopter.clusterId(), listedEra);
      if (listed == null && becomesCopy(holding, adopter)) {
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

  /** A later era that is set aside is dropped, and only its replicas are worth a line. */
  List<Report.Adoption.Effect> describe(Predicate<GroupId> setsAside) {
    return boards.stream()
        .filter(it -> it.holding().hasReplica() || !setsAside.test(it.holding().group()))
        .map(
            it ->
                new Report.Adoption.Effect(
                    server.host(),
                    it.holding().board(),
                    wordFor(it.effect(), setsAside.test(it.holding().group()))))
        .toList();
  }

  private static String wordFor(Effect effect, boolean setsAside) {
    if (effect == Effect.FREEZES) {
      return "frozen";
    }
    return effect == Effect.SUPERSEDES && !setsAside ? "supersedes" : "set_aside";
  }
}
