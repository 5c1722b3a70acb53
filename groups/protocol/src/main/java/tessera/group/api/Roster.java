package tessera.group.api;

import static tessera.base.Invariants.invariant;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.ServerId;

/**
 * The servers that hold a group. A server's place in the list is its <em>rank</em>.
 *
 * <p>The installed rosters of a group form one chain, in which each differs from the last by one
 * server, so that their majorities meet. Only an operator's decree breaks that rule.
 *
 * @param epoch its place in the chain
 * @param isDecreed it is what an operator says has survived, and no view has taken it up yet
 */
public record Roster(long epoch, List<ServerId> servers, boolean isDecreed) {
  /** A decree must outrank whatever the lost servers agreed unheard, and begins an era. */
  private static final long DECREE_EPOCHS = 1 << 20;

  public Roster {
    servers = List.copyOf(servers);
  }

  /** A group's first roster. */
  public Roster(List<ServerId> servers) {
    this(0, servers, false);
  }

  public static Roster read(Decoder in) {
    return new Roster(in.number(), in.list(ServerId::read), in.flag());
  }

  public void write(Encoder out) {
    out.number(epoch).list(servers, ServerId::write).flag(isDecreed);
  }

  /** Rises with each decree, and so tells the order after a loss from the order that was lost. */
  public int era() {
    return (int) (epoch / DECREE_EPOCHS);
  }

  public int size() {
    return servers.size();
  }

  /** Always of the roster: a majority of a view that had shrunk 5, 3, 2 would be a minority. */
  public int majority() {
    return size() / 2 + 1;
  }

  public ServerId server(int rank) {
    return servers.get(rank);
  }

  /** The server's rank, or -1 if it is not on the roster. */
  public int rankOf(ServerId server) {
    return servers.indexOf(server);
  }

  public boolean contains(ServerId server) {
    return servers.contains(server);
  }

  public Roster with(ServerId newcomer) {
    invariant(!contains(newcomer), "a server is on a roster once");
    var more = new ArrayList<>(servers);
    more.add(newcomer);
    return new Roster(epoch + 1, more, false);
  }

  public Roster without(ServerId leaver) {
    invariant(contains(leaver) && size() > 1, "a leaver is on the roster, and not alone there");
    return new Roster(
        epoch + 1, servers.stream().filter(each -> !each.equals(leaver)).toList(), false);
  }

  /** With that server first, if it is here. The ranks of an installed roster are fixed. */
  public Roster ledBy(ServerId home) {
    if (rankOf(home) <= 0) {
      return this;
    }
    var ranked = new ArrayList<>(servers);
    Collections.rotate(ranked.subList(0, rankOf(home) + 1), 1);
    return new Roster(epoch, ranked, isDecreed);
  }

  /** Whether this roster may come straight after that one. */
  public boolean follows(Roster former) {
    return epoch == former.epoch + 1
        && Math.abs(size() - former.size()) <= 1
        && (servers.containsAll(former.servers) || former.servers.containsAll(servers));
  }

  public Roster orLater(Roster other) {
    return other.epoch > epoch ? other : this;
  }

  /**
   * It skips an era for each server that ranks before the first survivor. If operators on both
   * sides of a partition decree on this roster, the two eras therefore differ, and the later one
   * prevails.
   */
  public Roster decree(List<ServerId> survivors, long knownEpoch) {
    long eras = 1 + servers.stream().takeWhile(server -> !survivors.contains(server)).count();
    return new Roster(Math.max(epoch, knownEpoch) + eras * DECREE_EPOCHS, survivors, true);
  }

  /** The ordinary roster that takes a decree's place. */
  public Roster ratified() {
    return new Roster(epoch + 1, servers, false);
  }
}
