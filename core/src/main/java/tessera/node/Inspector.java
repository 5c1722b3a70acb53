package tessera.node;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import tessera.api.Service;
import tessera.base.Member;
import tessera.base.ServerId;
import tessera.board.Board;
import tessera.board.Boards;
import tessera.cluster.Enrolment;
import tessera.directory.BoardEntry;
import tessera.directory.Directory;
import tessera.directory.DirectoryApp;
import tessera.directory.Mirror;
import tessera.directory.Seat;
import tessera.group.Group;
import tessera.group.GroupId;
import tessera.routing.Neighbours;
import tessera.routing.Route;
import tessera.routing.Router;

/** Describes the cluster as this server sees it, asking nobody. */
final class Inspector implements Mirror.Listener {
  private final ServerId self;
  private final Enrolment enrolment;
  private final Mirror mirror;
  private final Boards boards;
  private final Router router;
  private final Neighbours neighbours;

  /** The founded groups that the mirror says this server holds, and is to go on holding. */
  private final Set<GroupId> held = new LinkedHashSet<>();

  Inspector(
      ServerId self,
      Enrolment enrolment,
      Mirror mirror,
      Boards boards,
      Router router,
      Neighbours neighbours) {
    this.self = self;

    this.enrolment = enrolment;
    this.mirror = mirror;
    this.boards = boards;
    this.router = router;
    this.neighbours = neighbours;
    mirror.addListener(this);
  }

  @Override
  public void onBoardChanged(BoardEntry board) {
    if (board.founding() == null
        && board.roster().contains(self)
        && !board.leavers().contains(self)) {
      held.add(board.group());
    } else {
      held.remove(board.group());
    }
  }

  @Override
  public void onBoardGone(BoardEntry board) {
    held.remove(board.group());
  }

  boolean isReady() {
    return enrolment.hasJoined()
        && !enrolment.isRemoved()
        && held.stream().allMatch(this::isCaughtUpIn);
  }

  private boolean isCaughtUpIn(GroupId group) {
    Board replica = boards.get(group);
    return replica != null
        && replica.isCreated()
        && replica.group().status() != Group.Status.CATCHING_UP
        && replica.group().status() != Group.Status.DIVERGED;
  }

  List<Service.ServerInfo> servers() {
    Directory directory = mirror.directory();
    return directory.seats().stream()
        .filter(seat -> seat.duty() != Seat.Duty.REMOVED || directory.replicasOn(seat.id()) > 0)
        .map(Seat::server)
        .map(
            server ->
                new Service.ServerInfo(
                    server.id(), server.address(), server.zone(), statusOf(server.id())))
        .toList();
  }

  private String statusOf(ServerId server) {
    if (neighbours.isDown(server)) {
      return "down";
    }
    return server.equals(self) || neighbours.isAlive(server) ? "up" : "unknown";
  }

  Map<String, List<ServerId>> placement() {
    var rosters = new TreeMap<String, List<ServerId>>();
    for (Board replica : boards.all()) {
      if (isClients(replica)
          && replica.seq() > 0
          && replica.group().roster().contains(self)
          && !mirror.directory().wasDeleted(replica.group().id())) {
        rosters.put(
            replica.name(),
            sequencerFirst(
                new Route(replica.name(), replica.group().id(), replica.group().roster())));
      }
    }
    for (BoardEntry board : mirror.directory().boards()) {
      if (board.founding() == null && !board.isDirectory()) {
        rosters.computeIfAbsent(
            board.name(), name -> sequencerFirst(new Route(name, board.group(), board.roster())));
      }
    }
    return rosters;
  }

  private List<ServerId> sequencerFirst(Route route) {
    Board replica = boards.get(route.group());
    ServerId sequencer = replica == null ? null : replica.group().sequencer();
    var servers = new ArrayList<>(route.roster().servers());
    int rank = servers.indexOf(sequencer != null ? sequencer : router.likelySequencer(route));
    Collections.rotate(servers.subList(0, rank + 1), 1);
    return servers;
  }

  List<Service.ReplicaInfo> replicas() {
    var replicas = new ArrayList<Service.ReplicaInfo>();
    for (Board replica : boards.all()) {
      Group group = replica.group();
      BoardEntry board = mirror.directory().boardOf(group.id());
      // A replica that is still empty does not know its own name.
      String name = board != null ? board.name() : replica.name();
      if ((board != null ? !board.isDirectory() : isClients(replica))
          && !mirror.directory().isOrphan(group.id())) {
        replicas.add(
            new Service.ReplicaInfo(
                name,
                group.view().number(),
                group.view().members().stream().map(Member::server).toList(),
                group.sequencer(),
                replica.seq(),
                replica.hash(),
                replica.pending().size(),
                statusOf(replica).name().toLowerCase(Locale.ROOT)));
      }
    }
    return replicas;
  }

  /** A replica that has yet to deliver the board's first message has no hash to stand by. */
  private static Group.Status statusOf(Board replica) {
    return replica.isCreated() ? replica.group().status() : Group.Status.CATCHING_UP;
  }

  private static boolean isClients(Board replica) {
    return replica.isCreated() && !replica.group().id().equals(DirectoryApp.GROUP);
  }
}
