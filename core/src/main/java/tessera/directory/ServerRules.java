package tessera.directory;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import tessera.app.Rejection;
import tessera.base.ServerId;

/**
 * Validates and applies the directory changes that concern servers. A rejected change has no
 * effect.
 */
record ServerRules(Directory directory, LoadIndex loads) {
  static final int MAX_SERVERS = 4096;

  Optional<Rejection> register(DirectoryChange.Register register) {
    ServerEntry server = register.server();
    if (server.id().lane() != 0) {
      return ChangeRejection.NO_SUCH_SERVER.because("only lane 0 registers a server");
    }
    FleetPosition old = directory.position(server.id());
    if (register.replaces() != (old == null ? 0 : old.server().member().incarnation())) {
      return ChangeRejection.STALE.because("another incarnation has registered since");
    }
    if (old != null) {
      directory.put(old.restartedAs(server));
      directory.copies().removeThoseOn(register::deniesCopiesOn); // It may have another disk now.
    } else if (directory.positions().size() < MAX_SERVERS || forgetOneRemoved()) {
      cellAssignment()
          .join(
              new FleetPosition(
                  server,
                  directory.freeNumber(),
                  FleetPosition.NONE,
                  FleetPosition.Duty.ACTIVE,
                  false));
    } else {
      return ChangeRejection.FULL.because("a cluster has at most " + MAX_SERVERS + " servers");
    }
    return Optional.empty();
  }

  Optional<Rejection> testify(DirectoryChange.Testify testify) {
    FleetPosition position = directory.position(testify.member().server());
    if (position == null
        || position.isGone()
        || !position.server().member().equals(testify.member())
        || position.isDown() == testify.isDown()) {
      return ChangeRejection.STALE.because("that is known, or the server has restarted");
    }
    directory.put(hostOf(position).withDown(testify.isDown(), testify.wasStopped()));
    return Optional.empty();
  }

  Optional<Rejection> reportRoom(DirectoryChange.ReportRoom report) {
    FleetPosition position = directory.position(report.member().server());
    if (position == null
        || !position.server().member().equals(report.member())
        || position.hasRoomOn(position.id().lane()) == report.hasRoom()) {
      return ChangeRejection.STALE.because("that is known, or the server has restarted");
    }
    directory.put(hostOf(position).withRoom(position.id().lane(), report.hasRoom()));
    return Optional.empty();
  }

  private FleetPosition hostOf(FleetPosition lane) {
    return requireNonNull(directory.position(lane.id().host()));
  }

  Optional<Rejection> assign(DirectoryChange.Assign assign) {
    FleetPosition old = directory.position(assign.server().host());
    if (old == null) {
      return excuseStranger(assign);
    }
    if (old.duty() == assign.duty()) {
      return ChangeRejection.STALE.because("that was asked before");
    }
    if (assign.wasTaken() != null && !directory.isRecovering()) {
      return ChangeRejection.STALE.because("an operator may have decided otherwise since");
    }
    // Its operator may already count on the order. The boards that cannot move yet wait.
    Optional<Rejection> objection =
        (old.isActive() && assign.wasTaken() == null)
            ? objectionToEmptying(assign)
            : Optional.empty();
    if (objection.isEmpty()) {
      int number =
          assign.duty() == FleetPosition.Duty.REMOVED
              ? FleetPosition.NONE
              : old.number() == FleetPosition.NONE ? directory.freeNumber() : old.number();
      var position =
          new FleetPosition(
              old.server(),
              number,
              FleetPosition.NONE,
              assign.duty(),
              old.isDown(),
              old.isFull(),
              assign.duty() == FleetPosition.Duty.REMOVED ? assign.orderedMillis() : null,
              old.fullLanes(),
              old.wasStopped());
      if (position.isActive()) {
        cellAssignment().join(position);
      } else {
        cellAssignment().leave(position);
      }
    }
    return objection;
  }

  /** A recovery may wait for a server that has no record. Its removal ends only that wait. */
  private Optional<Rejection> excuseStranger(DirectoryChange.Assign assign) {
    var awaited = new ArrayList<>(directory.awaitedServers());
    if (assign.duty() != FleetPosition.Duty.REMOVED || !awaited.remove(assign.server())) {
      return ChangeRejection.NO_SUCH_SERVER.because("there is no server " + assign.server());
    }
    directory.setEra(directory.era().withAwaited(awaited));
    return Optional.empty();
  }

  /**
   * Checks that a server can be drained. Each of its boards needs a live majority and a replacement
   * server.
   */
  private Optional<Rejection> objectionToEmptying(DirectoryChange.Assign assign) {
    ServerId leaver = assign.server().host();
    var liveServers = new LiveServers(directory, assign.down());
    List<ServerId> others =
        liveServers.available().stream()
            .filter(id -> !id.equals(leaver) && !loads.hostOf(id).isFull)
            .toList();
    for (BoardEntry board : directory.boards()) {
      if (board.involved().stream().noneMatch(leaver::sameHost)) {
        // The board may be growing or moving off another server, and may need this one.
        if (board.replicas() >= loads.activeServers()) {
          return tooFewFor(board, leaver);
        }
        continue;
      }
      Optional<Rejection> stalled = liveServers.objectionToChanging(board);
      if (stalled.isPresent()) {
        return stalled;
      }
      // Other servers that are leaving this board need replacements too.
      long staying =
          loads.of(board.roster().servers()).stream()
              .filter(load -> load.cell() != null && !load.id.sameHost(leaver))
              .count();
      long free =
          others.stream().filter(id -> !holdsReplica(id, board)).limit(board.replicas()).count();
      if (staying + free < board.replicas()) {
        return tooFewFor(board, leaver);
      }
    }
    return Optional.empty();
  }

  private boolean holdsReplica(ServerId host, BoardEntry board) {
    ServerId lane = board.roster().laneOn(host);
    return lane != null && !loads.of(lane).isGone();
  }

  private static Optional<Rejection> tooFewFor(BoardEntry board, ServerId leaver) {
    return ChangeRejection.UNPLACEABLE.because(
        LiveServers.nameOf(board)
            + " needs "
            + board.replicas()
            + " servers, and none is free to take the place of "
            + leaver
            + ": start another first, or resize it");
  }

  private boolean forgetOneRemoved() {
    Optional<FleetPosition> removed =
        directory.positions().stream()
            .filter(
                position ->
                    position.duty() == FleetPosition.Duty.REMOVED
                        && directory.neighboursOf(position.id()) == 0)
            .findFirst();
    removed.ifPresent(directory::remove);
    removed.ifPresent(it -> directory.copies().removeThoseOn(it.id()::sameHost));
    return removed.isPresent();
  }

  private CellAssignment cellAssignment() {
    return new CellAssignment(directory, loads);
  }
}
