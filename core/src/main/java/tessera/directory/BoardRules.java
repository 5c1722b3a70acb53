package tessera.directory;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tessera.app.Rejection;
import tessera.base.Member;
import tessera.base.ServerId;
import tessera.group.GroupId;
import tessera.group.Roster;

/** How the directory's boards may change. A rule that objects has changed nothing. */
record BoardRules(Directory directory, Loads loads, Placement placement, Reshaping reshaping) {
  static final int MAX_BOARDS = 500_000;

  /** Boards and graves together. It bounds the graves, of which none may ever be dropped. */
  static final int MAX_NAMES = 1_000_000;

  /** Bounds the {@code init}s that wait here for their boards to be founded. */
  static final int MAX_FOUNDING_CHARS = 16 << 20;

  Optional<Rejection> apply(Change change) {
    if (directory.isRecovering()
        && (change instanceof Change.CreateBoard
            || change instanceof Change.Resize
            || change instanceof Change.Delete)) {
      return Objection.BUSY.because("the directory is recovering the boards that it lost");
    } else if (change instanceof Change.CreateBoard create) {
      return create(create);
    } else if (change instanceof Change.Refound refound) {
      return refound(refound);
    } else if (change instanceof Change.MarkFounded mark) {
      return markFounded(mark);
    } else if (change instanceof Change.Resize resize) {
      return resize(resize);
    } else if (change instanceof Change.Delete delete) {
      return delete(delete);
    } else if (change instanceof Change.Forget forget) {
      return forget(forget);
    } else if (change instanceof Change.Abandon abandon) {
      return abandon(abandon);
    } else if (change instanceof Change.Report report) {
      return report(report);
    }
    return review((Change.Review) change);
  }

  Optional<String> obstacleTo(BoardSettings settings) {
    for (ServerId server : settings.pinned()) {
      Seat seat = directory.seat(server);
      if (seat == null) {
        return Optional.of("no server named " + server + " has joined the cluster");
      } else if (!seat.isActive()) {
        return Optional.of("server " + server + " has been drained or removed");
      }
    }
    if (loads.activeServers() < settings.replicas()) {
      return Optional.of(
          settings.replicas()
              + " replicas need as many servers, and "
              + loads.activeServers()
              + " have joined the cluster: start more, or ask for fewer");
    }
    return Optional.empty();
  }

  /** During a recovery a board's size and servers may be out of date, so it stays where it is. */
  @Nullable List<ServerId> targetFor(BoardEntry board, Mandate mandate) {
    return directory.isRecovering() && !board.isDirectory()
        ? null
        : reshaping.targetFor(board, mandate);
  }

  private Optional<Rejection> create(Change.CreateBoard create) {
    BoardEntry old = directory.board(create.board());
    if (old != null && old.isClosing()) {
      return Objection.BUSY.because("a board of that name is being deleted");
    } else if (old != null) {
      return old.fits(create.settings())
          ? Objection.STALE.because("the board exists")
          : Objection.CONFLICT.because("the board exists with other settings");
    }
    if (directory.graves().contains(create.board())) {
      return Objection.RETIRED.because("a board of that name was deleted");
    }
    if (directory.boards().size() + directory.graves().size() >= MAX_NAMES) {
      return Objection.FULL.because("a cluster makes at most " + MAX_NAMES + " boards in its life");
    }
    if (directory.boards().size() >= MAX_BOARDS) {
      return Objection.FULL.because("a cluster has at most " + MAX_BOARDS + " boards");
    }
    if (directory.foundingChars() + create.initJson().length() > MAX_FOUNDING_CHARS) {
      return Objection.BUSY.because("too many boards are being founded");
    }
    return place(create.board(), create.settings(), create.initJson(), create.down());
  }

  private Optional<Rejection> refound(Change.Refound refound) {
    BoardEntry old = directory.boardOf(refound.group());
    return old == null || old.founding() == null
        ? Objection.STALE.because("that founding is over")
        : place(old.name(), old.settings(), old.founding().initJson(), refound.down());
  }

  private Optional<Rejection> markFounded(Change.MarkFounded mark) {
    BoardEntry old = directory.boardOf(mark.group());
    if (old == null || old.founding() == null) {
      return Objection.STALE.because("that founding is over");
    }
    return put(old.founded());
  }

  private Optional<Rejection> place(
      String name, BoardSettings settings, String initJson, List<ServerId> down) {
    Optional<String> obstacle = obstacleTo(settings);
    if (obstacle.isPresent()) {
      return Objection.UNPLACEABLE.because(obstacle.get());
    }
    if (!directory.era().mayIssue(directory.nextGroup())) {
      return Objection.FULL.because("the cluster has used up its group numbers");
    }
    Roster roster = placement.choose(settings, down);
    List<Seat> seats =
        roster.servers().stream().map(id -> requireNonNull(directory.seat(id))).toList();
    List<Seat> up =
        seats.stream().filter(seat -> !seat.isDown() && !down.contains(seat.id())).toList();
    List<Member> founders =
        (up.size() >= roster.majority() ? up : seats)
            .stream().map(seat -> seat.server().member()).toList();
    var founding = new BoardEntry.Founding(founders, initJson);
    GroupId group = directory.takeGroup();
    return put(
        new BoardEntry(name, settings, group, roster, roster.size(), List.of(), founding, false));
  }

  private Optional<Rejection> resize(Change.Resize resize) {
    BoardEntry old = directory.board(resize.board());
    if (old == null || old.isClosing()) {
      return Objection.NO_SUCH_BOARD.because("there is no board " + resize.board());
    } else if (old.founding() != null) {
      return Objection.BUSY.because("board " + old.name() + " is being founded");
    } else if (old.replicas() == resize.replicas()) {
      return Objection.STALE.because("that was asked before");
    }
    var census = new Census(directory, resize.down());
    int available = census.available().size();
    if (resize.replicas() > old.replicas() && available < resize.replicas()) {
      return Objection.UNPLACEABLE.because(
          resize.replicas() + " replicas need as many servers, and " + available + " are up");
    }
    return census.objectionToChanging(old).or(() -> put(old.resized(resize.replicas())));
  }

  private Optional<Rejection> delete(Change.Delete delete) {
    BoardEntry old = directory.board(delete.board());
    if (old == null || old.isDirectory()) {
      return Objection.NO_SUCH_BOARD.because("there is no board " + delete.board());
    } else if (old.isClosing()) {
      return Objection.STALE.because("that was asked before");
    } else if (old.founding() != null) {
      directory.remove(old); // It never took an edit, so there is nothing to close.
      return Optional.empty();
    }
    return new Census(directory, delete.down())
        .objectionToChanging(old)
        .or(() -> put(old.closing()));
  }

  private Optional<Rejection> forget(Change.Forget forget) {
    BoardEntry old = directory.boardOf(forget.group());
    if (old == null || !old.isClosing()) {
      return Objection.STALE.because("that board is not being deleted");
    }
    return bury(old);
  }

  private Optional<Rejection> abandon(Change.Abandon abandon) {
    BoardEntry old = directory.boardOf(abandon.group());
    if (old == null) {
      return Objection.STALE.because("that board is gone");
    }
    return !old.isDirectory() && abandon.without().containsAll(old.involved())
        ? bury(old)
        : Objection.CONFLICT.because(
            Census.nameOf(old) + " may have a copy on one of " + old.involved());
  }

  private Optional<Rejection> bury(BoardEntry board) {
    directory.remove(board);
    directory.graves().add(new Grave(board.name(), board.group()));
    return Optional.empty();
  }

  /** A group's installed rosters form one chain, so the higher epoch is always the later. */
  private Optional<Rejection> report(Change.Report report) {
    boolean isNews = false;
    for (Change.Report.Installed installed : report.rosters()) {
      BoardEntry old = directory.boardOf(installed.group());
      if (old != null && installed.roster().epoch() > old.roster().epoch()) {
        directory.put(old.at(installed.roster()));
        isNews = true;
      }
    }
    return isNews ? Optional.empty() : Objection.STALE.because("those rosters are known");
  }

  private Optional<Rejection> review(Change.Review review) {
    boolean isNews = false;
    for (GroupId group : review.groups()) {
      BoardEntry old = directory.boardOf(group);
      List<ServerId> target = old == null ? null : targetFor(old, review.mandate());
      if (old != null && target != null) {
        directory.put(old.boundFor(target));
        isNews = true;
      }
    }
    return isNews ? Optional.empty() : Objection.STALE.because("none of them should move now");
  }

  private Optional<Rejection> put(BoardEntry board) {
    directory.put(board);
    return Optional.empty();
  }
}
