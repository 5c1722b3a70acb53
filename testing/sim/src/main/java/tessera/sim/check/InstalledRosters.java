package tessera.sim.check;

import static java.util.Objects.requireNonNullElse;
import static tessera.sim.check.Violation.require;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import tessera.api.Command;
import tessera.base.ServerId;
import tessera.group.api.Decree;
import tessera.group.api.GroupId;
import tessera.group.api.Roster;
import tessera.group.api.View;

/**
 * Checks promise 1 for a view that changes a roster. The view is delivered only after a majority of
 * the former roster and a majority of the next have synced its exact bytes, and a newcomer that it
 * depends on does not erase them. No replica treats a roster as installed before that, unless an
 * operator forced it. No healthy disk returns to a roster that it knew to be superseded, even after
 * its replica is erased.
 *
 * <p>Breaking one of these rules loses an edit only in combination with a bad disk and further view
 * changes, so the rules are checked directly.
 */
final class InstalledRosters implements Observer {
  private static final String JOINT = "a roster is installed by a majority of both";
  private static final String BELIEVED = "a roster that is taken for installed is installed";

  private static final String REMEMBERED = "a server remembers that a roster is over";

  private record Link(GroupId group, long epoch) {}

  private record ForcedRoster(GroupId group, List<ServerId> survivors) {}

  private record Holder(GroupId group, ServerId server) {}

  private record Erasure(Holder holder, int writesBefore) {}

  private record Loss(ServerId server, int writesBefore) {}

  /** The view that brought a roster in, and the servers that have not erased it. */
  private record Installation(View view, Set<ServerId> holders) {}

  private final Map<ServerId, List<byte[]>> writes = new HashMap<>();

  /** How many of a server's writes came before each time that it erased its replica. */
  private final Map<Holder, TreeSet<Integer>> erased = new HashMap<>();

  /** The epoch of the roster that it went by at each of these times. */
  private final Map<Erasure, Long> epochsAtErasure = new HashMap<>();

  /** How many of a server's writes came before each time that its disk went bad. */
  private final Map<ServerId, TreeSet<Integer>> spoiled = new HashMap<>();

  /** Those of these times when it had flipped bits, and what it has begun to write since each. */
  private final Map<Loss, List<byte[]>> writtenAfterDamage = new HashMap<>();

  private final Map<Holder, Long> rememberedEpochs = new HashMap<>();
  private final Map<Link, Installation> installations = new HashMap<>();

  /**
   * The deleted groups. Their tombstones are dropped, and a stale peer may reopen them for a while.
   */
  private final Set<GroupId> deleted = new HashSet<>();

  /**
   * The reconfigurations that operators have forced in the current turn, which must take effect in
   * it.
   */
  private final Set<ForcedRoster> ordered = new HashSet<>();

  private final Map<GroupId, Set<Roster>> forcedRosters = new HashMap<>();
  private final Map<GroupId, Long> deliveredEpochs = new HashMap<>();

  /**
   * The forced rosters that came before a server's disk went bad, and that it may have forgotten.
   */
  private final Map<Holder, Set<Roster>> forcedBeforeSpoiling = new HashMap<>();

  /**
   * The incarnation that learned that its log was declared lost, until the server has a new log.
   * That knowledge is durable, so after a crash a later incarnation must finish the erasure.
   */
  private final Map<Holder, Integer> declaredLostIn = new HashMap<>();

  /** The same for good, since an old disk may bring that log back. */
  private final Map<Holder, Integer> onceDeclaredLostIn = new HashMap<>();

  /** The replicas whose log is older than the one that their era goes on from. */
  private final Set<ReplicaId> olderThanSource = new HashSet<>();

  /** What replaced machines have synced. It is lost with them, and no successor can erase it. */
  private final Map<ServerId, List<byte[]>> replacedWrites = new HashMap<>();

  private final Map<ServerId, Integer> replaced = new HashMap<>();
  private final ReferenceHistory reference;

  InstalledRosters(ReferenceHistory reference) {
    this.reference = reference;
  }

  @Override
  public void onSynced(ServerId server, byte[] bytes) {
    writesOf(server).add(bytes);
  }

  @Override
  public void onSyncedByReplaced(ServerId server, byte[] bytes) {
    replacedWrites.computeIfAbsent(server, unused -> new ArrayList<>()).add(bytes);
  }

  @Override
  public void onWriting(ServerId server, byte[] bytes) {
    writtenAfterDamage.forEach(
        (loss, written) -> {
          if (loss.server().equals(server)) {
            written.add(bytes);
          }
        });
  }

  @Override
  public void onDiskSpoiled(ServerId server) {
    onceDeclaredLostIn.entrySet().stream()
        .filter(lost -> lost.getKey().server().equals(server))
        .forEach(lost -> declaredLostIn.put(lost.getKey(), lost.getValue()));
    spoiled.computeIfAbsent(server, unused -> new TreeSet<>()).add(writesOf(server).size());
    rememberedEpochs.keySet().removeIf(holder -> holder.server().equals(server));
    forcedRosters.forEach(
        (group, made) -> forcedBeforeSpoiling.put(new Holder(group, server), Set.copyOf(made)));
  }

  @Override
  public void onReplaced(ServerId server, int incarnation) {
    replaced.put(server, incarnation);
  }

  /** What a replaced machine remembers or erases says nothing about its successor's disk. */
  private boolean isReplaced(ReplicaId copy) {
    return copy.incarnation() <= replaced.getOrDefault(copy.server(), 0);
  }

  @Override
  public void onDiskDamaged(ServerId server) {
    writtenAfterDamage.putIfAbsent(new Loss(server, writesOf(server).size()), new ArrayList<>());
  }

  @Override
  public void onSent(Call call) {
    if (call.request() instanceof Command.Delete delete) {
      reference.group(delete.board()).ifPresent(deleted::add);
    }
  }

  @Override
  public void onForcedReconfiguration(ReplicaId copy, List<ServerId> survivors) {
    ordered.add(new ForcedRoster(copy.group(), survivors));
  }

  @Override
  public void onEraIssued(GroupId group, Roster first) {
    forcedRostersOf(group).add(first);
  }

  @Override
  public void onTurnEnded(ServerId server) {
    ordered.clear();
  }

  @Override
  public void onView(ReplicaId copy, long position, View view) {
    var link = new Link(copy.group(), view.roster().epoch());
    deliveredEpochs.merge(copy.group(), link.epoch(), Math::max);
    if (resumesErasure(copy) && view.roster().era() >= copy.roster().era()) {
      declaredLostIn.remove(new Holder(copy.group(), copy.server())); // This is not the lost log.
    }
    if (view.configuration().next() == null || installations.containsKey(link)) {
      return;
    }
    Set<ServerId> holders = holdersOf(copy.group(), view);
    installations.put(link, new Installation(view, holders));

    require(
        areEnough(holders, view) || isSalvaged(copy, view),
        JOINT,
        "%s delivered %s, which only %s have synced",
        copy,
        view,
        holders);
  }

  /**
   * Until a forced reconfiguration's own view is delivered, its survivors may deliver views that
   * only they hold.
   */
  private boolean isSalvaged(ReplicaId copy, View view) {
    return forcedRostersOf(copy.group()).stream()
        .filter(forced -> forced.contains(copy.server()))
        .filter(forced -> deliveredEpochs.getOrDefault(copy.group(), 0L) < forced.epoch())
        .flatMap(forced -> forced.servers().stream())
        .anyMatch(survivor -> hasKeptItsWord(new Holder(copy.group(), survivor), view));
  }

  /**
   * A survivor sets such a log aside and joins empty. That excuses neither a log of a later era
   * than the source, which may hold confirmed edits, nor the replica that then opens in the new
   * era.
   */
  @Override
  public void onAwaitsEra(ReplicaId copy, Roster first, int logEra) {
    Decree decree = first.decree();
    if (decree != null && logEra < decree.sourceEra() && copy.roster().era() < first.era()) {
      olderThanSource.add(copy);
    }
  }

  @Override
  public void onBelieves(ReplicaId copy, Roster installed) {
    if (installed.isDecreed()
        && ordered.contains(new ForcedRoster(copy.group(), installed.servers()))) {
      forcedRostersOf(copy.group()).add(installed);
    }
    require(
        installed.isDecreed()
            ? forcedRostersOf(copy.group()).contains(installed)
            : installed.epoch() == 0
                || installations.containsKey(new Link(copy.group(), installed.epoch())),
        BELIEVED,
        "%s goes by %s, which no replica has delivered",
        copy,
        installed);
    if (installed.era() > copy.roster().era() && wasDeclaredLost(copy)) {
      declaredLostIn.putIfAbsent(new Holder(copy.group(), copy.server()), copy.incarnation());
    }
  }

  @Override
  public void onFlushed(ReplicaId copy) {
    olderThanSource.remove(copy);
    declaredLostIn.remove(new Holder(copy.group(), copy.server()));
  }

  @Override
  public void onRemembers(ReplicaId copy, long epoch) {
    if (!isReplaced(copy)) {
      rememberedEpochs.put(new Holder(copy.group(), copy.server()), epoch);
    }
  }

  @Override
  public void onOpened(ReplicaId copy) {
    long remembered = rememberedEpochs.getOrDefault(new Holder(copy.group(), copy.server()), 0L);
    boolean isGivenUp = remembered == Long.MAX_VALUE;
    require(
        copy.roster().epoch() >= remembered
            || isReplaced(copy)
            || isGivenUp
            || deleted.contains(copy.group()),
        REMEMBERED,
        "%s goes by %s, though it knew of epoch %d",
        copy,
        copy.roster(),
        remembered);
  }

  @Override
  public void onRetired(ReplicaId copy, Roster installed) {
    if (isReplaced(copy)) {
      return;
    }
    var holder = new Holder(copy.group(), copy.server());
    int writesBefore = writesOf(copy.server()).size();
    erased.computeIfAbsent(holder, unused -> new TreeSet<>()).add(writesBefore);
    epochsAtErasure.putIfAbsent(new Erasure(holder, writesBefore), installed.epoch());
    require(
        !installed.contains(copy.server()) || wasDeclaredLost(copy) || resumesErasure(copy),
        JOINT,
        "%s erased itself, though on %s",
        copy,
        installed);
    if (wasDeclaredLost(copy)) {
      // A replica that learns of the loss and retires in one turn is never seen to believe it.
      declaredLostIn.putIfAbsent(holder, copy.incarnation());
      onceDeclaredLostIn.putIfAbsent(holder, copy.incarnation());
    }
    Installation next = installations.get(new Link(copy.group(), installed.epoch() + 1));
    if (next != null
        && !hasKeptItsWord(holder, next.view())
        && !wasReleased(holder, next.view())
        && next.holders().remove(copy.server())) {
      require(
          areEnough(next.holders(), next.view()),
          JOINT,
          "%s erased %s, which was installed on its word",
          copy,
          next.view());
    }
  }

  /**
   * Returns whether a forced reconfiguration that is later than the replica's initial roster has
   * excluded it, or might have as far as it can tell, because a bad disk has rolled it back to
   * before it reported for that reconfiguration, or has gone on from a later era than its log's.
   */
  private boolean wasDeclaredLost(ReplicaId copy) {
    Set<Roster> forgettable =
        forcedBeforeSpoiling.getOrDefault(new Holder(copy.group(), copy.server()), Set.of());
    return olderThanSource.contains(copy)
        || forcedRostersOf(copy.group()).stream()
            .filter(
                forced -> forced.epoch() > copy.roster().epoch() || forced.equals(copy.roster()))
            .anyMatch(forced -> !forced.contains(copy.server()) || forgettable.contains(forced));
  }

  private boolean resumesErasure(ReplicaId copy) {
    var holder = new Holder(copy.group(), copy.server());
    return declaredLostIn.getOrDefault(holder, Integer.MAX_VALUE) < copy.incarnation();
  }

  private Set<ServerId> holdersOf(GroupId group, View view) {
    var holders = new TreeSet<ServerId>();
    for (Roster roster : List.of(view.configuration().installed(), view.roster())) {
      for (ServerId server : roster.servers()) {
        if (hasKeptItsWord(new Holder(group, server), view)) {
          holders.add(server);
        }
      }
    }
    return holders;
  }

  /**
   * Returns whether the holder synced the view and has not erased it. Data lost by a bad disk does
   * not count as erased. Recovery reads what an old disk kept, and so reports it as synced again.
   * From a damaged disk it also reads records that it must then drop because earlier ones are
   * missing.
   */
  private boolean hasKeptItsWord(Holder holder, View view) {
    var record = new LoggedView(holder.group(), view);
    return hadKeptItsWord(holder, record, writesOf(holder.server()).size())
        || replacedWrites.getOrDefault(holder.server(), List.of()).stream().anyMatch(record::isIn);
  }

  private boolean hadKeptItsWord(Holder holder, LoggedView record, int writesBefore) {
    ServerId server = holder.server();
    TreeSet<Integer> erasures = erased.getOrDefault(holder, new TreeSet<>());
    int last = lastSync(server, record, writesBefore);
    Integer erasure = erasures.higher(last);
    if (last < 0 || erasure == null) {
      return last >= 0;
    }
    Integer loss = lossBefore(server, erasure);
    if (loss == null || last < loss) {
      return loss != null;
    }
    List<byte[]> written = writtenAfterDamage.get(new Loss(server, loss));
    byte[] lastSynced = writesOf(server).get(last);
    if (written == null || written.stream().anyMatch(bytes -> Arrays.equals(bytes, lastSynced))) {
      return false; // It read the record from a sound disk, or wrote it anew after the damage.
    }
    Integer earlier = erasures.lower(erasure);
    if (lastSync(server, record, loss) >= requireNonNullElse(earlier, 0)) {
      return true;
    }
    // Each recovery reads the same damaged log again, so the verdict on the earlier erasure stands.
    return earlier != null
        && hasOnlyReadSinceDamage(server, record, earlier)
        && hadKeptItsWord(holder, record, earlier);
  }

  /** Whether the disk was damaged before that erasure, and the record was not written since. */
  private boolean hasOnlyReadSinceDamage(ServerId server, LoggedView record, int erasure) {
    Integer loss = lossBefore(server, erasure);
    List<byte[]> written = loss == null ? null : writtenAfterDamage.get(new Loss(server, loss));
    return written != null && written.stream().noneMatch(record::isIn);
  }

  private @Nullable Integer lossBefore(ServerId server, int erasure) {
    return spoiled.getOrDefault(server, new TreeSet<>()).lower(erasure);
  }

  /**
   * Returns whether the holder knew that the view was installed when it erased its last copy of it,
   * and has had a bad disk since. Only that may bring it back as a learner from before the view,
   * with nothing of the view left to erase.
   */
  private boolean wasReleased(Holder holder, View view) {
    var record = new LoggedView(holder.group(), view);
    int last = lastSync(holder.server(), record, writesOf(holder.server()).size());
    Integer erasure = erased.getOrDefault(holder, new TreeSet<>()).higher(last);
    return last >= 0
        && erasure != null
        && spoiled.getOrDefault(holder.server(), new TreeSet<>()).ceiling(erasure) != null
        && epochsAtErasure.getOrDefault(new Erasure(holder, erasure), 0L) >= view.roster().epoch();
  }

  /** The last of the server's first so many writes that has the record, or -1. */
  private int lastSync(ServerId server, LoggedView record, int before) {
    int last = before - 1;
    while (last >= 0 && !record.isIn(writesOf(server).get(last))) {
      last--;
    }
    return last;
  }

  private static boolean areEnough(Set<ServerId> holders, View view) {
    return MajorityViews.isMajority(holders, view.configuration().installed())
        && MajorityViews.isMajority(holders, view.roster());
  }

  private Set<Roster> forcedRostersOf(GroupId group) {
    return forcedRosters.computeIfAbsent(group, unused -> new HashSet<>());
  }

  private List<byte[]> writesOf(ServerId server) {
    return writes.computeIfAbsent(server, unused -> new ArrayList<>());
  }
}
