package tessera.discovery;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.TreeSet;
import tessera.base.Address;
import tessera.base.ServerId;
import tessera.board.Board;
import tessera.board.BoardTable;
import tessera.directory.Directory;
import tessera.directory.DirectoryApp;
import tessera.directory.DirectoryMirror;
import tessera.directory.FleetPosition;
import tessera.group.api.Group;
import tessera.link.Claim;
import tessera.link.DatagramLinks;
import tessera.runtime.Clock;

/**
 * Lets the cluster find the servers that cannot find it: seeds that were all wiped, a wiped server
 * whose seeds are gone, and a server whose mirror names nobody who knows where the directory is.
 * While the directory works, each of its members calls the seeds that it has left, and in turn the
 * servers that are down. Every server also tells an empty one that it is listed, so that {@code
 * init} does not found a second cluster on it.
 */
public final class ServerCaller implements DirectoryMirror.Listener {
  /** A seed is called several times within the second for which it refuses a founding. */
  private static final long PERIOD_NANOS = MILLISECONDS.toNanos(250);

  /** One server that is down is called in this many periods, however many there are. */
  private static final int PERIODS_PER_DOWN_SERVER = 4;

  private final SeedList seeds;
  private final DatagramLinks links;
  private final DirectoryMirror mirror;
  private final BoardTable boards;
  private final Clock.Timer timer;
  private final TreeSet<ServerId> down = new TreeSet<>();

  /** A seed that has been down since this server started has not answered, but is listed. */
  private final TreeSet<ServerId> atSeedAddresses = new TreeSet<>();

  private ServerId lastCalled;
  private long periods;

  public ServerCaller(
      ServerId self,
      SeedList seeds,
      DatagramLinks links,
      DirectoryMirror mirror,
      BoardTable boards,
      Clock clock) {
    this.lastCalled = self;
    this.seeds = seeds;
    this.links = links;
    this.mirror = mirror;
    this.boards = boards;
    this.timer = clock.timer(this::step);
    links.useClaims(this::claimOn);
    boards.addListener(
        board -> {
          if (board.group().id().equals(DirectoryApp.GROUP)) {
            timer.setWithin(PERIOD_NANOS);
          }
        });
  }

  @Override
  public void onPositionChanged(FleetPosition position) {
    if (position.isDown() && position.duty() != FleetPosition.Duty.REMOVED) {
      down.add(position.id());
    } else {
      down.remove(position.id());
    }
    if (seeds.includeOtherAt(position.server().address())) {
      atSeedAddresses.add(position.id());
    } else {
      atSeedAddresses.remove(position.id());
    }
  }

  /** Whether a server is listed, or stands in the place of one of the directory's members. */
  static boolean isClaimed(Directory copy, ServerId server, Address address) {
    if (isListed(copy, server, address)) {
      return true;
    }
    // A seed may have died in the founding, before it registered its address.
    return (copy.position(server) == null && copy.roster().contains(server))
        || copy.roster().servers().stream().anyMatch(member -> isListed(copy, member, address));
  }

  /** A removed server is not claimed, because its machine may rightly go to another cluster. */
  private static boolean isListed(Directory copy, ServerId server, Address address) {
    FleetPosition position = copy.position(server);
    return position != null
        && position.duty() != FleetPosition.Duty.REMOVED
        && position.server().address().equals(address);
  }

  private Claim claimOn(ServerId server, Address address) {
    if (isListed(mirror.directory(), server, address) && hasWorkingDirectory()) {
      return Claim.INVITED;
    }
    // A seed under a new name could otherwise found a cluster with those that would refuse to.
    boolean replacesSeed =
        atSeedAddresses.stream().anyMatch(seed -> isListed(mirror.directory(), seed, address));
    return replacesSeed || isClaimed(mirror.directory(), server, address)
        ? Claim.LISTED
        : Claim.NONE;
  }

  private boolean hasWorkingDirectory() {
    Board replica = boards.get(DirectoryApp.GROUP);
    return replica != null && replica.group().status() == Group.Status.MEMBER;
  }

  private void step() {
    if (boards.get(DirectoryApp.GROUP) != null) {
      timer.setWithin(PERIOD_NANOS);
    }
    if (!hasWorkingDirectory()) {
      return;
    }
    var called = new TreeSet<>(seeds.answered().servers());
    called.addAll(atSeedAddresses);
    called.forEach(this::call);
    if (++periods % PERIODS_PER_DOWN_SERVER == 0 && !down.isEmpty()) {
      ServerId next = down.higher(lastCalled);
      lastCalled = next == null ? down.first() : next;
      call(lastCalled);
    }
  }

  /** The directory's own members hear from each other anyway. */
  private void call(ServerId server) {
    FleetPosition position = mirror.directory().position(server);
    if (position != null && !mirror.directory().roster().contains(server)) {
      links.call(server, position.server().address());
    }
  }
}
