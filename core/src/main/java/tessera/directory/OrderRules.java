package tessera.directory;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tessera.api.Command;
import tessera.api.Revisions;
import tessera.app.Rejection;
import tessera.base.Formats;

/** Keeps a late copy of an operator's order from undoing a later one. See {@link Revisions}. */
record OrderRules(Directory directory) {
  Optional<Rejection> apply(DirectoryChange.Since order) {
    if (isCurrent(order)) {
      return carryOut(order);
    } else if (isInForce(order.change())) {
      return directory.apply(order.change());
    }
    return directory.revisions().reachesBackTo(order.revision(), directory.cluster())
        ? ChangeRejection.OVERTAKEN.because("a later request has come first")
        : ChangeRejection.EXPIRED.because(Revisions.EXPIRED.message());
  }

  /** Notes a board that was made or brought back, which an earlier purge was not meant for. */
  void onApplied(DirectoryChange change) {
    String board = boardBroughtBy(change);
    if (board != null && directory.format() >= Formats.REVISIONS) {
      count(Command.Order.existenceOf(board));
    }
  }

  private static @Nullable String boardBroughtBy(DirectoryChange change) {
    if (change instanceof DirectoryChange.CreateBoard create) {
      return create.board();
    }
    return change instanceof DirectoryChange.NoteDeleted note && !note.deleted()
        ? note.board()
        : null;
  }

  private boolean isCurrent(DirectoryChange.Since order) {
    Revisions revisions = directory.revisions();
    return revisions.reachesBackTo(order.revision(), directory.cluster())
        && !revisions.wasSetSince(order.setting(), order.revision(), directory.cluster());
  }

  /** An order that changes nothing counts too, since an earlier one may be under way. */
  private Optional<Rejection> carryOut(DirectoryChange.Since order) {
    Optional<Rejection> rejection =
        directory
            .apply(order.change())
            .filter(no -> !no.reason().equals(ChangeRejection.STALE.name()));
    if (rejection.isEmpty()) {
      count(order.setting());
    }
    return rejection;
  }

  private void count(String setting) {
    directory.setRevisions(directory.revisions().after(List.of(setting), Directory.MAX_REVISIONS));
  }

  /** Whether the order would reverse nothing. */
  private boolean isInForce(DirectoryChange change) {
    if (change instanceof DirectoryChange.Assign assign) {
      FleetPosition position = directory.position(assign.server());
      return position == null
          ? assign.duty() == FleetPosition.Duty.REMOVED
          : position.duty() == assign.duty();
    } else if (change instanceof DirectoryChange.Resize resize) {
      BoardEntry board = directory.board(resize.board());
      return board == null || board.replicas() == resize.replicas();
    } else if (change instanceof DirectoryChange.Delete delete) {
      BoardEntry board = directory.board(delete.board());
      return board == null ? !directory.isWrittenOff(delete.board()) : board.isClosing();
    }
    return change instanceof DirectoryChange.PauseReplacement pause
        && pause.isPaused() == directory.isReplacementPaused();
  }
}
