package tessera.node;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import tessera.api.Service;
import tessera.base.Member;
import tessera.base.ServerId;
import tessera.board.Board;
import tessera.board.Boards;
import tessera.directory.BoardEntry;
import tessera.directory.Directory;
import tessera.directory.DirectoryApp;
import tessera.directory.Mirror;
import tessera.directory.ServerEntry;
import tessera.group.Group;
import tessera.group.GroupId;
import tessera.group.Roster;
import tessera.routing.Neighbours;
import tessera.routing.Route;
import tessera.routing.Router;

/** Describes the cluster as this server sees it, asking nobody. */
final class Inspector {
  private final ServerId self;
  private final Identity identity;
  private final Enrolment enrolment;
  private final Mirror mirror;
  private final Boards boards;
  private final Router router;
  private final Neighbours neighbours;

  Inspector(
      ServerId self,
      Identity identity,
      Enrolment enrolment,
      Mirror mirror,
      Boards boards,
      Router router,
      Neighbours neighbours) {
    this.self = self;
    this.identity = identity;
    this.enrolment = enrolment;
    this.mirror = mirror;
    this.boards = boards;
    this.router = router;
    this.neighbours = neighbours;
  }

  boolean isReady() {
    Directory directory = mirror.directory();
    return enrolment.hasJoined()
        && isCaughtUpIn(DirectoryApp.GROUP, directory.seeds())
        && directory.boards().stream()
            .allMatch(
                board -> board.founding() != null || isCaughtUpIn(board.group(), board.roster()));
  }

  private boolean isCaughtUpIn(GroupId group, Roster roster) {
    if (roster.rankOf(self) < 0) {
      return true;
    }
    Board replica = boards.get(group);
    return replica != null
        && replica.isCreated()
        && replica.group().status() != Group.Status.CATCHING_UP
        && replica.group().status() != Group.Status.DIVERGED;
  }

  List<Service.ServerInfo> servers() {
    Collection<ServerEntry> known =
        mirror.directory().cluster() == 0 ? identity.servers() : mirror.directory().servers();
    return known.stream()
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
      if (isClients(replica) && replica.seq() > 0) {
        rosters.put(
            replica.name(),
            sequencerFirst(
                new Route(replica.name(), replica.group().id(), replica.group().roster())));
      }
    }
    for (BoardEntry board : mirror.directory().boards()) {
      if (board.founding() == null) {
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
      if ((board != null || isClients(replica)) && !mirror.directory().isOrphan(group.id())) {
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
