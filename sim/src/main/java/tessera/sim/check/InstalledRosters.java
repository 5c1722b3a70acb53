package tessera.sim.check;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static tessera.sim.check.Violation.require;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import tessera.api.Command;
import tessera.base.Encoder;
import tessera.base.ServerId;
import tessera.group.GroupId;
import tessera.group.Roster;
import tessera.group.View;

/**
 * Promise 1 for the view that changes a roster. It is delivered only once a majority of the former
 * roster and a majority of the next have synced its very bytes, and a newcomer that it rests on
 * does not erase them. No replica takes a roster for installed before that, unless an operator
 * decreed it. No sound disk goes back to a roster that it knew to be over, even once its replica is
 * erased.
 *
 * <p>Breaking any of these loses an edit only together with a bad disk and further view changes, so
 * they are judged here, where they are broken.
 */
final class InstalledRosters implements Observer {
  private static final String JOINT = "a roster is installed by a majority of both";
  private static final String BELIEVED = "a roster that is taken for installed is installed";

  private static final String REMEMBERED = "a server remembers that a roster is over";

  private record Link(GroupId group, long epoch) {}

  private record Decree(GroupId group, List<ServerId> survivors) {}

  private record Holder(GroupId group, ServerId server) {}

  /** The view that brought a roster in, and the servers that have not erased it. */
  private record Installation(View view, Set<ServerId> holders) {}

  private final Map<ServerId, List<byte[]>> writes = new HashMap<>();

  /** How many of a server's writes came before it last erased its replica. */
  private final Map<Holder, Integer> erased = new HashMap<>();

  private final Map<Holder, Long> rememberedEpochs = new HashMap<>();
  private final Map<Link, Installation> installations = new HashMap<>();

  /** What these no longer have, they need not have erased. */
  private final Set<ServerId> spoiled = new HashSet<>();

  /** Their tombstones are dropped, and a stale peer may open them again for a while. */
  private final Set<GroupId> deleted = new HashSet<>();

  private final Set<Decree> decrees = new HashSet<>();

  /** Each group's latest decree. Its survivors may deliver earlier views that only they hold. */
  private final Map<GroupId, Roster> latestDecrees = new HashMap<>();

  private final Witness witness;

  InstalledRosters(Witness witness) {
    this.witness = witness;
  }

  @Override
  public void onSynced(ServerId server, byte[] bytes) {
    writesOf(server).add(bytes);
  }

  @Override
  public void onDiskSpoiled(ServerId server) {
    spoiled.add(server);
  }

  @Override
  public void onSent(Call call) {
    if (call.request() instanceof Command.Delete delete) {
      witness.group(delete.board()).ifPresent(deleted::add);
    }
  }

  @Override
  public void onDecreed(Copy copy, List<ServerId> survivors) {
    decrees.add(new Decree(copy.group(), survivors));
  }

  @Override
  public void onView(Copy copy, long position, View view) {
    var link = new Link(copy.group(), view.roster().epoch());
    if (view.configuration().next() == null || installations.containsKey(link)) {
      return;
    }
    Set<ServerId> holders = holdersOf(copy.group(), view);
    installations.put(link, new Installation(view, holders));
    Roster decree = latestDecrees.get(copy.group());
    boolean isSalvaged =
        decree != null && decree.contains(copy.server()) && link.epoch() < decree.epoch();
    require(
        areEnough(holders, view) || isSalvaged,
        JOINT,
        "%s delivered %s, which only %s have synced",
        copy,
        view,
        holders);
  }

  @Override
  public void onBelieves(Copy copy, Roster installed) {
    require(
        installed.isDecreed()
            ? decrees.contains(new Decree(copy.group(), installed.servers()))
            : installed.epoch() == 0
                || installations.containsKey(new Link(copy.group(), installed.epoch())),
        BELIEVED,
        "%s goes by %s, which no replica has delivered",
        copy,
        installed);
    if (installed.isDecreed()) {
      latestDecrees.merge(copy.group(), installed, Roster::orLater);
    }
  }

  @Override
  public void onRemembers(Copy copy, long epoch) {
    rememberedEpochs.put(new Holder(copy.group(), copy.server()), epoch);
  }

  @Override
  public void onOpened(Copy copy) {
    long remembered = rememberedEpochs.getOrDefault(new Holder(copy.group(), copy.server()), 0L);
    boolean isGivenUp = remembered == Long.MAX_VALUE;
    require(
        copy.roster().epoch() >= remembered
            || isGivenUp
            || spoiled.contains(copy.server())
            || deleted.contains(copy.group()),
        REMEMBERED,
        "%s goes by %s, though it knew of epoch %d",
        copy,
        copy.roster(),
        remembered);
  }

  @Override
  public void onRetired(Copy copy, Roster installed) {
    erased.put(new Holder(copy.group(), copy.server()), writesOf(copy.server()).size());
    require(
        !installed.contains(copy.server()),
        JOINT,
        "%s erased itself, though on %s",
        copy,
        installed);
    Installation next = installations.get(new Link(copy.group(), installed.epoch() + 1));
    if (next != null && !spoiled.contains(copy.server()) && next.holders().remove(copy.server())) {
      require(
          areEnough(next.holders(), next.view()),
          JOINT,
          "%s erased %s, which was installed on its word",
          copy,
          next.view());
    }
  }

  private Set<ServerId> holdersOf(GroupId group, View view) {
    var out = new Encoder();
    view.write(out);
    String record = new String(out.toBytes(), ISO_8859_1);
    var holders = new TreeSet<ServerId>();
    for (Roster roster : List.of(view.configuration().installed(), view.roster())) {
      for (ServerId server : roster.servers()) {
        if (writesOf(server).stream()
            .skip(erased.getOrDefault(new Holder(group, server), 0))
            .anyMatch(bytes -> new String(bytes, ISO_8859_1).contains(record))) {
          holders.add(server);
        }
      }
    }
    return holders;
  }

  private static boolean areEnough(Set<ServerId> holders, View view) {
    return MajorityViews.isMajority(holders, view.configuration().installed())
        && MajorityViews.isMajority(holders, view.roster());
  }

  private List<byte[]> writesOf(ServerId server) {
    return writes.computeIfAbsent(server, unused -> new ArrayList<>());
  }
}
